# The surge in the simulator

This follows [short-shards](short-shards.md) and [one-budget-of-votes](one-budget-of-votes.md).

## The problem

With shards of 2 s, 400,000 machines make about 900,000 runs a second. A leader that takes 40 µs for a vote needs blocks of about 45 shards to keep up. The target is a fleet that is 95% busy.

## The model

`tidelab sim surge` runs the real core against 8,000 simulated machines, with a leader that is fifty times as slow. Nine analysts keep jobs of 270,000 shards running, since a smaller job's pages would bound its blocks.
It has liars, pauses and newcomers. It leaves out sockets, Raft, values and the time to attach agents. A run takes about 80 s of one core.

A job there has only about 6,000 blocks, and 1,024 of them are scouts, as in a job of any size. So the model may overstate what waiting for scouts costs. It has not been run at the full size.

## What each change gains

Each row is one run of `tidelab sim surge --rush 2m`, on seed 1, so a few points are chance. A small job has 100 shards.

| | Busy, whole fleet | Busy, after the leader's death | Offered ÷ accepted, whole fleet | A small job |
|---|---|---|---|---|
| Before | 70% | 56% | 4.49 | 25 s |
| Urgency by the work that is left, alone | 71% | 47% | 4.38 | 20 s |
| Blocks by the cost once it has settled, alone | 85% | 73% | 3.94 | 29 s |
| **Both, as built** | **87%** | **86%** | **3.81** | **18 s** |
| Blocks by the first timings, with no cap, alone | 86% | 80% | 3.69 | 41 s |
| The same, and urgency | 90% | 92% | 3.77 | 15 s |
| No doubling of blocks for a spent budget, alone | 68% | 34% | 4.48 | 20 s |
| A gate, alone | 71% | 58% | 4.49 | 18 s |
| The last three rows together | 89% | 89% | 3.79 | 15 s |
| Urgency, and a hint that lasts | 77% | 70% | 3.87 | 15 s |
| The same, with hinted blocks of up to 64 shards | 87% | 89% | 3.56 | 15 s |
| As built, and a hint that lasts | 92% | 92% | 3.66 | 14 s |

**Blocks by a settled cost.** A job was cut into small blocks until most of its scouts were back. On a busy fleet they wait behind leases of 45 shards, and a new leader has none back at all.
A cost of 0.1 s or more is now believed once the job has run for six times as long. By itself that allows blocks of up to 128 shards.
To believe the first timings at once gains more, but was not built: in `field` they suggest a tenth of the true cost.

**Urgency.** An open block counted as one shard, so jobs of large blocks were urgent for minutes. A job must now also be within eight shard times of its end by the work that it has left, at an equal share.
We expected that to be the main gain. It gains nothing until blocks are large enough.

**The gate** cuts and rescues nothing while answers wait for over a second. After the leader's death it took the longest queue from 18 s to 1.6 s, but the fleet was no busier. With blocks of the right size the queue is 4 s without it.
It was not built, since gateways would have to report how long their answers wait.

**A hint that lasts** does not expire, and gives way to the job's timings where those are longer. A new leader takes the ledger's timings for one. It is the most promising next step, but what a false hint would then cost was not measured.

## Costs

On 300 agents, `tidelab sim stretch` gives the same figures to the last digit before and after, for `field` and `desktops`. The last 1% of a surge's large job takes 35 s, against 33 s before.

The colluders' wins were counted before and after, together with [sending leases at the end of a call](bugs/leader-loses-a-lease.md). These are `tidelab sim trust plotter --seed 1001 --tactics tail-wave`.

| Further flags | Wrong jobs before | After |
|---|---|---|
| `--agents 4000 --shards 10000 --share 0.02 --policy paired` | 19 of 30 | 20 of 30 |
| `--agents 500 --shards 1250 --share 0.02 --policy paired` | 0 of 60 | 1 of 60 |
| `--agents 500 --shards 1250 --share 0.04` | 0 of 60 | 0 of 60 |

Those samples would show only a large change. Each trial also has one job of single shards, so it says nothing of colluders among large blocks.

## What is left

- The target is missed. The fleet is 87% busy, and 79% during a rush of two minutes, which no change took past 83%.
- Two runs, those of urgency with a lasting hint, broke the simulator's rule that no block waits long for a machine that has gone. After the leader's death, straggler checks used up their steps, and had not come to that machine in over 100 s. The rules as built have the same bound on steps, so another seed may show that too.
