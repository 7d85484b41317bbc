# Taking slots back from shards that do not end

## The problem

[The fair share](fair-share.md) is dealt out as slots come free. One job whose kernel never ended, with a time-out of 1,000 hours, held every slot
of a real pool. Another analyst's four instant shards had no run after two minutes, and neither `status` nor `doctor` said why.

## The options

These were weighed by argument. Only the last was built.

| Option | Fault |
|---|---|
| A cap on time-outs | Any cap that suits shards of two hours is far too long a wait. |
| Never give one analyst every slot | It idles part of the fleet for ever, to guard against something rare. |
| The agent suspends the long shard, and runs the other beside it | It loses no work, but the suspended shard keeps its memory. So a second way is needed anyway, and so is a new agent. |
| Stop leases whenever `served` says that their analyst is ahead | That count repays debts, so it swings. Each swing would end long, sound runs. |
| **Count slots, and stop the youngest long leases while an analyst is short** | It loses those runs. |

## What the rule needed

Each of these came from thinking a small pool through, and `internal/pool/reclaim_test.go` has the cases.

- **A slot is taken only for a lease that will use it.** The short analyst's lease either waits on that agent already, or is cut for it on the spot.
  Freeing slots and hoping would end a sound run every few seconds for a job that no machine can take.
- **A stopped block without votes goes back among the uncut shards.** As a task it would be owed to the next agent, ahead of all fresh work, and so take the slot back.
- **The agent shuns the old holder for a minute.** Otherwise the holder has the slot again between a vote and its confirmation, and each of three votes waits a minute.
- **An analyst with no slot at all may take one from a holder who is within their share.** With three owners, a quorum needs every agent.
- **That exception lets two jobs of long shards end each other's runs for ever.** So a job may stop only a run that is twice as long as the longest that it has lost itself.
  My first form went by the longest run that the job had ever had. One stalled agent would then have disarmed a job of short shards.

## The result

| Three real agents, and an endless job | 0.3.0 | Now |
|---|---|---|
| The other analyst's tiny job | no run after 120 s | sealed; the first slot came back when the endless shards had run for 73 s |
| The endless job's status, and `doctor` | nothing | say that no shard has ended, and that some were stopped |

In the rig, with 40 slots, a second analyst holds two to three fifths of them from a minute after arriving.

The cost falls on a sound job whose shards take over ten minutes, when a large job arrives: up to that job's share of its running shards are lost, once.
I did not measure that on a fleet. With one analyst the rule does nothing, not even count.

## The losers' code

The design is e7ddd9c, and the pool that one job could hold is 9ee8d5f. The rule's five conditions came together, and were not timed apart. The first form of the last one was never committed.

## Sound shards

When we did measure it, a newcomer cost a job of half-hour shards 8 of its 20 running ones. But a run that is on time frees its slot by itself, and the fair share then gives that to the newcomer.
So such a run is now stopped only for an analyst who has no slot at all (f1328f7), which cost at most three of the 20. A tiny job still ends in minutes, and a large one reaches its share within one of the long shards' times.
A job's first runs, before any has ended, still look just like endless ones.
