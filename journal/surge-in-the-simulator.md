# The surge in the simulator

This follows [short-shards](short-shards.md) and [one-budget-of-votes](one-budget-of-votes.md).

## The problem

With shards of 2 s, 400,000 machines make about 900,000 runs a second. A leader that takes 40 µs for a vote needs blocks of about 45 shards to keep up. The target is a fleet that is 95% busy.

## The model

`tidelab sim surge` runs the real core against 8,000 simulated machines, with a leader that is fifty times as slow. Nine analysts keep jobs of 270,000 shards running, since a smaller job's pages would bound its blocks.
It has liars, pauses and newcomers. It leaves out sockets, Raft and values. A run takes about 80 s of one core.

A job there has only about 6,000 blocks, and 1,024 of them are scouts, as in a job of any size. So the model may overstate what waiting for scouts costs.

## What each change gains

Each row is one run of `tidelab sim surge --rush 2m`, on seed 1, so a few points are chance. A small job has 100 shards.

| | Busy, whole fleet | Busy, after the leader's death | Offered ÷ accepted, whole fleet | A small job |
|---|---|---|---|---|
| Before | 70% | 56% | 4.49 | 25 s |
| Urgency by the work that is left, alone | 71% | 47% | 4.38 | 20 s |
| Blocks by the cost once it has settled, alone | 85% | 73% | 3.94 | 29 s |
| **Both, as first built** | **87%** | **86%** | **3.81** | **18 s** |
| Blocks by the first timings, with no cap, alone | 86% | 80% | 3.69 | 41 s |
| The same, and urgency | 90% | 92% | 3.77 | 15 s |
| No doubling of blocks for a spent budget, alone | 68% | 34% | 4.48 | 20 s |
| A gate, alone | 71% | 58% | 4.49 | 18 s |
| The last three rows together | 89% | 89% | 3.79 | 15 s |
| Urgency, and a hint that lasts | 77% | 70% | 3.87 | 15 s |
| The same, with hinted blocks of up to 64 shards | 87% | 89% | 3.56 | 15 s |
| As first built, and a hint that lasts | 92% | 92% | 3.66 | 14 s |

**Blocks by a settled cost.** A job was cut into small blocks until most of its scouts were back. On a busy fleet they wait behind leases of 45 shards, and a new leader has none back at all.
A cost of 0.1 s or more is now believed once the job has run for six times as long. By itself that allows blocks of up to 128 shards.
To believe the first timings at once gains more, but was not built: in `field` they suggest a tenth of the true cost.

**Urgency.** An open block counted as one shard, so jobs of large blocks were urgent for minutes. A job must now also be within eight shard times of its end by the work that it has left, at an equal share.
We expected that to be the main gain. It gains nothing until blocks are large enough.

**The gate** cuts and rescues nothing while answers wait for over a second. After the leader's death it took the longest queue from 18 s to 1.6 s, but the fleet was no busier. With blocks of the right size the queue is 4 s without it.
It has since been [built](overload.md#the-gate).

**A hint that lasts** does not expire, and gives way to the job's timings where those are longer. A new leader takes the ledger's timings for one. It has since been built, as below.

## Costs

On 300 agents, `tidelab sim stretch` gives the same figures to the last digit before and after, for `field` and `desktops`. The last 1% of a surge's large job takes 35 s, against 33 s before.

The colluders' wins were counted before and after, together with [sending leases at the end of a call](bugs/leader-loses-a-lease.md). These are `tidelab sim trust plotter --seed 1001 --tactics tail-wave`.

| Further flags | Wrong jobs before | After |
|---|---|---|
| `--agents 4000 --shards 10000 --share 0.02 --policy paired` | 19 of 30 | 20 of 30 |
| `--agents 500 --shards 1250 --share 0.02 --policy paired` | 0 of 60 | 1 of 60 |
| `--agents 500 --shards 1250 --share 0.04` | 0 of 60 | 0 of 60 |

Those samples would show only a large change. Each trial also has one job of single shards, so it says nothing of colluders among large blocks.

## From 87% to the target

We counted the open blocks by their size. A third of the votes went to blocks of under 16 shards, which had next to none of the work. They were each new job's first blocks, and those of small machines with their neighbours.
Each row is one run on 8,000 agents with a rush of two minutes, without the small jobs. The last column is the 140 s after the leader's death, and differs by five points between runs that are nearly alike.

| Each row adds to the one above, unless it is indented | Busy in the rush | Whole fleet | After the death |
|---|---|---|---|
| As first built | 81% | 89% | 86% |
| The gate | 80% | 88% | 90% |
| A hint that lasts, for blocks of up to 64 shards | 80% | 94% | 95% |
| – and settled blocks of only 64 | 79% | 89% | 85% |
| A small machine counts as larger while blocks have grown | 84% | 97% | 94% |
| **Blocks shrink only while the leader is under half busy** | **84%** | **96%** | **97%** |
| – with hinted blocks of 32 | 84% | 96% | 94% |
| – with hinted blocks of 128 | 84% | 96% | 94% |

With the true rush of ten minutes the bold row was 99%, 99% and 97% busy. Its last rule gains little there, but takes 14,000 votes a second in place of 16,700.
Larger blocks are no cure by themselves. Each analyst has one job, and with leases of a minute most jobs are all cut and wait for their last blocks, so that the fleet has nothing fresh to do.

**A false hint** still makes no block of over 64 shards, and a job still has a block and a half for each agent. `TestAWrongHintCostsFewRuns` passes as it was.

**The real core at 400,000 agents** took 25 µs for each vote: 6 to take it, 12 to apply it and draw its confirmer, and 6 in ticks. Its profile was flat, and most of it was waiting for memory. So we took fewer votes, and did not make each cheaper.

These are whole runs of `tidelab sim surge`, with its small jobs. Every job ended, with the right result, but for the first run, which was stopped before its last jobs had.

| | Busy in the rush | Whole fleet | 15 s after the death; the next two minutes | Votes taken again; at 90% | Fleet's time lost |
|---|---|---|---|---|---|
| With only the changes above | 99% | 99% | 97%; 96% | | about 4 s |
| With larger pages and other new rules, but the hint's life lost in a merge; seeds 1 and 2 | 99% | 96% | 92 and 87%; 88 and 94% | 1.8 s; 2.6 and 2.3 s | 10 and 4 s |
| With that life back; seeds 1 and 2 | 99% | 96 and 98% | 97 and 96%; 99 and 98% | 1.8 s; 2.3 s | none |

The last of the jobs ended 262 s after the last was sent, on seed 2.
With `--agents 400000`, and only the changes above, the fleet was 98% busy through the rush. That took half an hour, and the run was then stopped.

## Fault searches flooded the leader

On real hosts the fleet swung between 98% and 51% busy, and each fall came with twice the votes. One cause was the hint's lost life. But a profile of one fall also had about as many probes as new blocks.

Each newcomer with a known bug starts a search of the whole fleet. Searches had 2% of the fleet's time, which at 400,000 machines is 18,000 probes of one shard a second.
The small model had hidden that: it has a fiftieth of the liars, and each of their searches a fiftieth of the probes. So we gave 20,000 agents as many machines with that bug as the whole fleet has, and a rush of five minutes.

| One run of each | Busy in the rush | The next two minutes | Its worst 20 s | Longest queue | Offered ÷ accepted in the rush |
|---|---|---|---|---|---|
| Before | 98% | 80% | 66% | 17 s | 4.29 |
| A leader that is short gives probes an eighth of its planned votes | 99% | 93% | 89% | 0.4 s | 4.49 |

To slow the probes alone would let searches queue without end, and each holds up a seal. So a probe then also costs the funds as much as makes them run out at that rate. Such a leader's searches were smaller, so that was [taken out again](#searches-held-seals-for-minutes).

## Searches held seals for minutes

After a surge on real hosts, 3 of 105 jobs had every shard accepted, and no seal five minutes later. Nothing of that run said why. So we had each such job print its state every ten seconds, in the simulator with eight times the flaky and buggy machines, and in a real pool of 10,000 stand-ins.
Every long wait was for a fault search. Our guess had been the cap on probes, but no job waited over 40 s for those. The real pool showed no wait for folds or chores, though it was far smaller than the one on hosts.

A search's deadlines allow three times as long as one slow slot needs for its block. For 128 shards of 2 s that is 12 to 25 minutes for each step.
The liar runs its whole block again to narrow the lie, which took 80 s and more. If it cannot, a thousand others each get the whole block, behind their other leases, and the seal waits for nine tenths of them.
We guessed that a second catch had ended the liar's probes. In fact nearly every such liar had only paused, or had not yet been met by a new leader, which began all searches again.

| Option | Why, or why not |
|---|---|
| Let a seal wait only 32 shard times (b60fbb8e) | The longest wait fell from over 450 s to under 70 s. It was taken out again, since a search then ends unfinished, and a wrong seal is likelier. |
| Deadlines that count a machine's slots, or asking only the job's voters | Those too end some searches sooner. |
| Narrow without the liar | Only the hash of its whole block is known. |
| **Wait for the liar** | Built. A new leader waits 15 s for it. While its job goes on, a pause is waited out, and parts that it left open are run again. |
| **Log which searches are over** | Built, under version 7 of the rules. A new leader repeats only the others. |
| **Probes go first once the seal waits** | Built. They are urgent, and have a quarter of a short leader's votes to themselves. |

The gains of the three that were built were not told apart. A probe also no longer costs the funds more on a short leader, since that made its searches smaller. So there are more probes, and their pace matters more.
These are `tidelab sim surge --rush 2m` with those liars, on seeds 1 to 3, and the longest wait from the last acceptance to the seal.

| Probes' share of a short leader's votes | Longest wait | Busy, whole fleet |
|---|---|---|
| Before, on seeds 1 and 2 | 450 and 220 s | 91 and 90% |
| An eighth | 230, 150 and 120 s | 80, 90 and 83% |
| A sixteenth | 310, 140 and 260 s | 79, 84 and 80% |
| A sixteenth, and a quarter more for jobs that are all cut | 210, 120 and 200 s | 73, 87 and 79% |
| **An eighth, but a sixteenth for jobs that are not all cut** | 150, 250 and 130 s | 75, 86 and 89% |

The runs differ more by chance than by their rules, and all are less busy than before. An eighth for all left `TestFaultSearchesDoNotFloodTheLeaderOfAHugeFleet` just short of 95% busy. A seal can still be minutes late if a liar stays away, or a suspect is slow.

## What is left

- A rush of two minutes leaves the fleet 84% busy while it lasts. Blocks that were cut for a small fleet are confirmed by a large one.
- A search does not know that the last one asked the whole fleet about the same bug. It would need to ask only the newcomers.
- The simulator charges nothing for a turn at the lock, and so missed [what stopped the surge on real hosts](overload.md#small-entries-starved-the-log).
