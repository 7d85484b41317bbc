# Cells on hosts of their own

## The questions

One machine of 32 cores cannot answer these.

1. **Do votes a second grow from one coordinator to three, and to five?** On that machine, `tidelab bench votes --agents 20000 --slots 2,4,4,8 --shards 1500000 --gateways 4` took 50,000, 60,300 and 62,400 votes a second on 0.5.0, and 73,300, 74,000 and 72,500 at c5c6cfcc, alternately.
   But the machine was then full, and its gateways and stand-ins used 72% of the CPU time. More coordinators would only share the same cores.
2. **Does `surge` seal at full size, through a coordinator's death?** Its 400,000 stand-ins alone need 160 GB, and about 100 cores.
   Its fourth run left seven jobs unsealed, and cells that moved back and forth. Both have been mended in the simulators, at a far smaller size. Do those cures hold at this one?
3. **Does `day` meet its targets at full size?** On that machine, at twice its pace, the fleet was 65% busy, and the pool never got over its leader's death. But the stand-ins and all the servers shared its cores and one disk.
4. **What do `field` and `field-maps` take at full size?** That machine gave 3.23 for the first while it was short of cores, and cannot carry the second's stand-ins. Release 0.4.0 had 2.50 and 4.39 on hosts of their own.

All runs below are single ones, on virtual machines with 8 cores for each coordinator. Such machines differ by up to two times, and their network runs on their own cores.

## Votes a second

`tidelab bench votes --agents 40000 --slots 2,4,4,8 --shards 2000000`. Each figure is the job's runs over its time, and then that time. Every job that ended equalled its replay. The two columns are of different machines.

| | At c5c6cfcc | At 35c9d19d |
|---|---|---|
| Release 0.5.0, three coordinators | 58,000; 104 s | |
| One coordinator | collapsed | 75,000; 80 s |
| Three, with six cells on the leader alone | collapsed | 71,000; 85 s |
| Three, with two cells each | 88,000; 71 s | |
| Three, with four cells each, which is the default | 84,000; 80 s | 100,000; 60 s |
| Five | 120,000; 53 s | 98,000; 62 s |

So three coordinators take a third more than one, and two fifths more than threads on the leader alone. Five gained in one of the two trials. I did not check whether the 16 gateways or the fleet bounded the other.

**The collapse** fell to about 700 shards a second. Cells that shared a host each seemed to have time to spare, so they allowed for no delay. Every lease then seemed late, and rescues took half of all the time.
I first blamed the floor of 1% under a job's share of the fleet, and removing that changed little. With 8,000 agents on three cores, the job had not ended after 100 s. Allowing for the delay alone took that to 44 s.
That is 85a5b2a1, narrowed to delays of over 0.25 s. The other half of the cure is [in the stepper](rounds-and-threads.md).

## Surge

| Run | What had changed | Busy slots | What stopped it |
|---|---|---|---|
| 1, at 85a5b2a1 | | 88% at 40,000 machines, and 25% at 190,000 | Blocks were sized for four cells' votes. |
| 2 | Blocks are sized for one cell's votes, in all (6d510236). | 99.8% at 40,000, over 95% up to 235,000, and 61% at the end | Only 250,000 machines got in. Two gateways' hosts had run out of network, and values had filled the disks. |
| 3, at ea6715d0 | A host for each gateway, and [fuller batches](real-cells.md) | 79% at 120,000 | 46,000 newcomers were enrolled, but not connected. |
| 4 | A newcomer waits at most 2 s for its turn (981316e7). | Over 90% up to 270,000, 34% at the worst, and 50 to 60% with all 400,000 | See below. |
| 5, at 76ac7a20 | Second homes, searches in the log, and a follower that sheds one cell at a time | Over 90% up to 337,000, and 75% with all | Nothing. All 98 jobs sealed, at 2.8 runs a shard, and equalled a local run. |
| 6, with the changes up to 264faa15 | [Cheaper cells](what-cells-cost.md) | Over 90% up to 276,000, and then 6% | [A fault search had every machine vote on one block](bugs/search-takes-the-truth-for-the-lie.md), as far as the profiles show. |
| 7, at 71518f30, on other hosts | That is mended. | 77 to 90% from 86,000 to 302,000, and 57% with all | It was not watched to its end. Of 81 jobs, 79 had sealed, and none was checked. |

- **Cells do not divide the cost of values.** With 682 sums the pool takes about 30,000 votes a second however many cells it has, since each block's value is stored by every coordinator.
- **The queue of newcomers served only those who were about to give up,** once it was as long as an agent's patience. Runs 1 and 2 showed the same sign, and I took it for the network's doing.
- In run 2 my own script killed all three coordinators. Two were started again, and the first answers came after 30 s.

In run 4, all 400,000 joined, and a list of jobs never took over 3.2 s. The leader was killed two minutes late, when analysts had stopped submitting. Answers were taken again after 2 s, at about half of the earlier rate until the eighth.
**81 of the 88 jobs sealed,** at least 47 of them after that death, at 3.0 runs a shard. All 81 replayed.

Seven jobs had all their shards accepted, and were still unsealed at least 2.5 minutes later. [The simulator has since shown why that can be](searches-in-the-log.md).

After the leader's death in run 5, hardly any answer was taken for about 15 s, and the cells were given out four times. In run 7 one follower had lagged from the start, and had lost all its cells. That one was elected. Hardly any answer was taken for about half a minute, and a list of jobs took 66 s. An election does not ask who keeps up.

## A follower that lags

Beyond 270,000 machines, nearly every answer waited over 3 s, and the cells were given out 24 more times. A follower that fell 1.5 s behind lost all its cells. It then had no load, so it caught up, got them all back, and fell behind again.

| Option | Why, or why not |
|---|---|
| A longer wait before it gets cells back | Not built. The others would carry all its load meanwhile, and it would still fail again. |
| **It loses one cell at a time, and keeps that number for ten minutes** | A simulated follower that can run two of its three cells caused 21 moves in a minute, and now causes one. One that is silent, or applies nothing, still loses all at once. |
| **And the limits grow with the cell** | A move makes 33,000 agents report again, which takes longer than a lag of 1.5 s. Such a cell may now lag by 4.8 s, and be silent for 1.8 s. Those figures are a judgement, and they delay the end of a dead follower's cells by 0.8 s. |

The rule that this replaced is in the parent of 1b6a283b.

**Each move also cost two minutes of half speed.** The new dispatcher took a job's cost from the ledger, but cut single shards until its own scouts were back, and those used up its votes. The ledger's timed shards now count as scouts.
These are shards a second, in each 30 s after a new leader, for 3,000 simulated agents with three jobs and a leader that takes 3 ms for a vote. That is a single run, and it did 7,750 before.

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| New scouts (85f9f782) | 7,470 | 6,400 | 4,180 | 4,750 | 5,990 | 7,620 |
| The ledger's times | 7,630 | 7,710 | 7,710 | 7,730 | 7,740 | 7,730 |

My first trial showed no loss at all, because its leader's time was free.

## What is left

- Interim values grew to 12 GB on a disk. I blamed the folds, but a job of small values keeps every block's value until it ends, unless the disks are short of room. Sixty jobs at 200 MB come to that.
- A newcomer's vote key is encrypted in the first cell, and again in its own. At 300 µs each, that is a fifth of a core during the rush, so it was left.
- A new layout closes the leader's links. Requests that are under way [now outlast that](bugs/new-layout-fails-requests.md).

## The day and the main job

These ran at 71518f30, with six gateways and six hosts for the fleet.

**`day` gave no answer.** It stored its 100,000 jobs in 190 s. A minute into the day a submission was refused, since unfinished jobs had booked 18 GiB of disks that have 32. The sweeps that had been accepted went on. They kept all 40,000 machines 80 to 100% busy in each minute, through the leader's death.

**`field` took 5.13, 3.20 and 2.91** in its first three jobs, or 504, 315 and about 290 s. Their replays were not seen. Release 0.4.0 had 3.20 cold and 2.50 warm on such hosts, so sharing one machine is not the cause.
The first job took 4.08 runs a shard, which looks like [an alarm](alarms.md). Both cold jobs at this size were that slow, so the estimate of one in 16 there is probably far too low. `field-maps` was not run.
