# Why flood maps overloaded the leader's links

Since changed: values go from the gateways to keepers, and not through the leader. See [keepers](keepers.md).

## The problem

On ten machines, 200,000 maps on 4,000 agents took a stretch of 2.86, where 800 agents on one machine took 2.28. The job kept its pace for two thirds of its
shards, and then fell to half. The first leader was deposed, lagged for the rest of the job, and filled its disk to the reserve.

We suspected room, the leader's CPU, the tail, and a bad link. A second run, with profiles and a count of sockets, lost its first leader in the same way within
a minute, on other machines. So it was not the link. There were two causes.

## Thousands of connections

The leader had 4,400 sockets to the lagging follower, and 55 to the other. Each put took a connection of its own. Once a majority had an object, and 128 MiB were late,
we cancelled the last copy. That closed its connection with the bytes still in the kernel's queue, and the next put dialled another. So giving up on a slow
follower sent it as much as before, plus a TLS handshake for each object. The log's one connection got a four-thousandth of the link, and heartbeats did not arrive.

| Option | Why, or why not |
|---|---|
| **At most 16 copies on their way to each coordinator, and none given up once begun** | Chosen. The rest wait in the leader, where giving up is free. |
| Send nothing to a follower whose report shows an old floor | Not built. The floor jumps after a long put, and a paused leader finds all reports old, so healthy pools would refuse uploads. |
| Pass objects along a chain of followers | Not built. It halves the leader's sending, but gathering saves more. |
| **A follower gives at most half its room to objects that its ledger does not know** | Chosen too. It needs no clock, and holds whatever the cause of the lag. |

## Each shard was sent three times

Blocks shrink to single shards as a job nears its end, and a new pool starts with them too. The fleet then decides 380 values a second. Each was put on three disks,
read back, merged with its sibling, put again, and so on up the tree. Short room made the merges eager, which doubled them. At 270 shards a second the leader sent
440 MB/s for 130 that it took in, and used 5 cores: 39% in merges, 18% in checking and storing, and 10% in the garbage collector.

| Option | Why, or why not |
|---|---|
| Store each value, and merge later (commit cad8235) | The above. |
| Keep blocks large to the end | Not built. The tail grows with the block, and a new pool's blocks must be small to earn trust. |
| Keep values in the leader's memory until their neighbours come | Not built. Some 10,000 wait at once, which is 5 GB, and a change of leader loses them. |
| Have gateways or agents merge | Not built. Their sums would need votes of their own. |
| **Leave values with their voters until eight shards are decided, and merge them as they arrive** | Chosen. One object is put for eight shards, where there were about fifteen. |

The ledger needed no change. It already took a merge over decided blocks, and counted their values as stored once it had one.

Waiting has a price: `accepted` lags, and a voter that leaves costs a run. So values wait only while more than 32 a second are decided. In the tail that rate falls,
and all are fetched. Neighbours that happen to arrive together are gathered at any rate. We first measured that rate in bytes (commit 41bdfea). A count is simpler,
a small object costs three syncs as a large one does, and the simulator can then use small maps.

The last value of a group to be decided must be parked like the others. Fetched at once, it would be stored alone before they were asked for.

## What it gained, and what it first cost

One quiet machine ran `tidelab bench maps --agents 800 --faster 5 --shards 16000 --jobs 1` three times on each commit in turn. That is the full rate, in a new pool, with no link to fill.

| | Leader's CPU | Objects at their peak | From 99% to sealed | Stretch |
|---|---|---|---|---|
| Each value stored (cad8235) | 391, 324, 315 s | 1.6, 1.8, 1.8 GiB | 11.7, 13.1, 2.0 s | 4.54, 3.28, 2.62 |
| Gathered (41bdfea) | 177, 165, 178 s | 0.46, 0.49, 0.46 GiB | 14.6, 15.7, 16.4 s | 3.57, 3.43, 3.53 |

So it halved the CPU and quartered the disk, but was no faster there. With thousands of values parked, some holder has always vanished just before the end, and the job sat out its promise of 15 s.
In a job's last 2%, a holder now gets 3 s of silence. Giving it so little throughout would run blocks twice whenever a gateway hiccups.

On separate machines, with both cures, the full job took a stretch of 2.28 with a leader of eight cores, as the 2.86 had. No leader was lost, and no disk passed 2.1 GiB.
A leader of four cores took 2.44. It sent as many bytes as it took in, where it had sent over three times as many, and was now short of CPU alone. The next thing to try is to
decode, check and add a value in one pass.
