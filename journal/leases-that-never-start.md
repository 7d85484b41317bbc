# Leases that never start

## The problem

A fault test gives a job of 200 short shards to sixteen honest agents, and to two that claim 256 slots and never answer. It usually
ends in two seconds. Now and then it did not end at all, while the honest agents sat idle.

## Wrong guesses

We first blamed the patience for shards of unknown cost, which grows eightfold with each late copy. But one failure had 81 shards
accepted, so their cost was known. We then blamed the load on the machine, and a dozen runs showed nothing. A model of the test on
the pure rules passed 1,500 seeds, because its hoarders had memory for all their slots. The real ones had memory for fifteen.

## The cause

A dump of the dispatcher's state from real pools, 3 of 96 runs, showed each hoarder running 15 leases and owed about 80. All 30 running
leases were late, and each had a replacement, which was owed to the other hoarder. A forecast looked only for a free slot, so those
replacements were always about to start, and were never moved. The model then failed too, in 25 of 40 seeds.

So the kind of fault is a reason for keeping a lease back that the forecast does not know. Listing the reasons found two more:
answers whose values never come, which failed in the same way, and a download for another job that never ends.

## Options

| Option | Against it |
|---|---|
| Move any lease that has waited very long | It needs one more constant, and a draw would still take the hoarder to be idle, so leases would pass between the two. |
| Take an agent with a free slot and a waiting lease to be busy | An honest machine that runs one large shard for hours would be passed over for small ones. |
| **One function that gives each reason its length, for one job** | A new reason must be added in two places. Its comment says so. |

The third also makes forecasts true for honest machines with many cores and little memory. With it, 300 seeds of each obstruction end within
5 s, or 35 s where values never come, since each of those is awaited for 10 s.

## A second stall

An agent that gives work back rests from that job, twice as long each time. One that held fifteen leases of a kernel that it could not compile
gave back all fifteen, and so rested for 256 s, even after its owner had given it more memory. Leases that were out together now count as once,
and a new offer or connection cuts a rest short.

## The losers' code

Commit bcfcf86 is the last with both stalls. The table's other two options were never committed.
