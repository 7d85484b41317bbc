# How much disk a job of maps needs

## The wrong guess

We expected about one stored value for each agent: a block waits for its sibling, and there is one block on each agent. On real machines, 4,000 agents
had 10,000 values waiting within a minute, and filled 6 GB. The fleet simulator, with sizes for values and no limit, peaked at 10 to 12 GB, or some 20,000 values.

A block is open for as long as its slowest step, and a confirmation may queue behind a slow machine for 30 shard times. Each open block leaves a
logarithm's worth of unmerged neighbours around it. And merging two maps saves only a third, since their wet cells differ.

## Options

One simulated seed each, of 200,000 shards on 4,000 agents, warm. An 8 GiB disk has about 7 GB for objects.

| Option | Peak | Stretch | |
|---|---|---|---|
| Merge at once, and no limit | 10.9 GB | 2.19 | does not fit |
| Blocks of one shard | 12.1 GB | 2.15 | The count of values hardly depends on their size. |
| Blocks twice as large, up to 32 shards | 8.1 GB | 2.92 | They outlast their deadlines, and the redraws use up the job's chances. |
| Twice as large, up to 8 | 5.4 to 6.2 GB | 2.27 to 2.33 | A new pool still needs 9 GB. |
| Draw confirmers more by their speed | 7.5 to 9.0 GB | 2.16 to 2.18 | It would also favour plotters. |
| No fresh work above 5.8 GB (commit 9f75b3a) | 7.0 GB | 2.55 | Fast agents idle while slow ones work off their queues. |
| The same, and move a block after 16 shard times | 6.3 GB | 2.31 | 2.55 in a new pool |

Each of these tunes the dispatcher to one size of value and disk. The fleet has 4,000 disks of its own, so we let values **wait with their voters** while
room is short, and fetch them when their neighbours are decided. That bounds the disk for any value, and costs neither a run nor an idle slot.

## What failed on the way

The first rule fetched only whole groups of 16 shards (commit bcd8d99). In a young region almost no such group is complete, so nearly every value was
parked, while those already stored waited for the parked ones. On real machines `accepted` stood still at 10,000, and the stand-in fleet died, most likely for want of memory.
A value now waits only for its sibling at first. That parks one value for each that it keeps off the disk, and the groups grow only if the disk still fills.

Fetching parked values in the order of their shards, so that neighbours arrive together, cut the simulated peak from 9 to 10 GB to 4.2 to 4.8 GB.

## On a cluster

One run of 200,000 shards on 4,000 agents and 8 GiB disks (commit cd76df6), after a warm-up job. Through 128,000 shards the leader and one follower peaked at 3.6 GB, and the job kept its pace.
It then slowed to about 170 shards a second, and they peaked at 5.4 GB. It had 185,000 shards after 11 minutes, when this was written.
The first leader was deposed 27 s into the job. From then on its link to the new leader was congested (round trips of 175 ms, retransmissions, timeouts), it fell behind
the log, and its disk filled to the reserve with objects that it could not know to be dead. Our own puts caused that: see [gathering-values](gathering-values.md).

## Against what is free

A fixed share for each job wastes the disk when there is one job, and needs an arbiter when there are sixty. Comparing a job's bytes with the free bytes needs neither.
n jobs at a ratio of r leave 1/(nr + 1) of the room free, so a small job always finds some.

## The losers' code

Commit 3acbb3c has blocks of up to 32 shards, and c757071 is the last to fetch parked values in the order of their coming. The other rows of the table that name no commit were trials in the simulator, and no commit has just their settings.
