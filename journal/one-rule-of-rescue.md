# One rule of rescue

This follows [the-tail](the-tail.md) and [what-each-rule-is-worth](what-each-rule-is-worth.md). The code that it replaced is in 60393b3e.

## The problems

- A job of unknown cost had a rule of its own, which [stranded small jobs in the evening](bugs/evening-strands-jobs.md).
- Once a block had had its six candidates, nothing could rescue it for twice its time on *one* slot. A block of 16 shards so held a job of 8 s up for seconds more.

## The design (6bd92a14)

Every late lease now goes the same way: it is replaced if another agent would end it sooner. A job of unknown cost differs only in what counts as late.
All of its runs may simply be long, so at most eight of its blocks can be overdue at a time. Their copies cost next to nothing on any pool, and their times give the job its cost.

A block that has had its choice waits twice the time of an ordinary block on an ordinary agent's slots. It no longer waits longer for being long, since a gambler could always claim that it was short.
Meanwhile it may go to **a candidate that it has already paid for.** The risk counts each candidate as if it had been picked, so that is free, and it saves later draws.

The simulator follows every machine that has gone, and stops if a block still counts on it after the longest wait. A leader that has no time for straggler checks is excused.
That check found a second fault at once. A block had one time for its next try, so a vain rescue of one lease put off that of another, whose machine had been gone for six minutes.

## What each change gained

Mean stretches of 4 to 12 warm jobs on 2,000 honest simulated agents. The leader and the risk budget were those of 20,000 agents and 20 µs a vote. Each is good to about 0.04.

| Each added to those above it | `field`, shards of 2 s | Its worst job | `brisk` | Its worst job |
|---|---|---|---|---|
| Before | 3.00 | 3.14 | 4.17 | 5.37 |
| The wait allows for slots | 2.85 | 3.22 | 3.51 | 3.94 |
| Paid candidates may rescue meanwhile | 2.75 | 2.82 | 3.46 | 3.59 |
| [The budget of votes](one-budget-of-votes.md), and no longer wait for long blocks | 2.69 | 2.76 | 3.47 | 3.84 |
| [A hint of the cost](a-hint-of-the-cost.md) | 2.66 | 2.83 | 3.21 | 4.15 |

Two more came from reading the lives of each job's last blocks:

- **A small job's late lease keeps its place in line** (3af03a67). On a busy pool a block could move seven times, and lose its place each time. The p99 of jobs of ten shards went from 10.4 shard times to 9.6, over 12 seeds or more.
- **An agent stays a candidate when its lease moves** (71ab8c53). The last blocks had often used up all six. That gained 0.03 to 0.05 on three kinds of `field`, which is within chance, and nothing on `brisk`.

On 20,000 simulated agents, one job of the first column took 2.76. At full size, one new pool with its liars took 3.32, 2.73 and 2.72, where 73b69fef took 4.07, 2.77 and 2.78. `desktops` on 1,500 to 2,000 agents took about 3.4, and 2.45 at `paired`.
What is left is the last ten-thousandth of a job: shards of five to ten times the mean, whose confirmers must be found among six machines. Only more candidates would mend that.

On one machine of 32 cores, a build without the hint took 3.03 and 2.93 for that `field` on 20,000 real agents. Its `brisk` took 5.0 to 6.1, but there the machine was the limit: its quickest job took 276 CPU-seconds, and the stand-ins 179 of them.

## The colluders' wins

All are `tidelab sim trust plotter --tactics tail-wave`. Blocks of many shards are `--fleet brisk --max-block 16`, with 1.5 `--votes-per-second` for each agent. Eight classes have `--as-if-shards 2000000`.

| Blocks, classes, colluders' share | Jobs | An earlier commit (4a3966b2) | Just before (60393b3e) | After |
|---|---|---|---|---|
| One shard, one class, 4% of 1,000 | 400 | 18 | | 16 |
| One shard, eight classes, 4% | 400 | 14 | | 15 |
| Many, one class, 4% | 400 | 3 | | 5 |
| Many, eight classes, 4% | 400 | 5 | 12 | 16 |
| Many, eight classes, 12% of 500 | 500 | 56 | 75 | 83 |
| The same, on new seeds | 600 | 84 | | 84 |
| Many, eight classes, 8%, and only a quarter gamble (`--claim 0,1`) | 400 | | 209 | 179 |

The fourth and fifth rows looked like a rise, so we ran the others. With the new rescues switched off, the fifth gave 77. In those trials nearly every colluder gambles and is caught, so wins are few and noisy.
The last row has the stronger tactic. A steadier figure is the pairs of candidates that a lost gamble had, which fell from 24.5 to 11.0 there, and from 12.8 to 7.6 in the fifth.

## What failed

| Change | Result |
|---|---|
| A margin of half a run in each draw, with a shorter head start (ca422df1, undone in 2a378e43) | −0.03 on machines that pause and drift, and +0.06 on steady ones |
| A deadline of one shard time more | +0.07, with a third fewer pairs of candidates |
| Blocks that have moved go first in their new line | nothing |
| Taking every overdue agent to be slow | nothing, or +0.07 on `brisk` |
| More spare copies once the fleet is idle | nothing |

Only the first was committed.

## A slowdown that we could not find

Three second jobs on real processes had suggested that the second engine and the third votes had slowed `field`. Four more pairs on 1,200 agents gave 2.84, 2.81, 2.65 and 3.19 for release 0.5.0, and 2.76, 3.30, 2.91 and 2.78 for 73b69fef.
Both slow jobs took 2.7 runs a shard or more, and the others 2.4, as when faulty machines use up a job's risk budget. In 24 simulated seeds that befell three second jobs of each, and the medians were 2.636 and 2.634.

## The cost of a vote

A profile of 20,000 simulated agents is flat. Rescues take a fifth of the leader's time, the ledger a seventh and answers a seventh, and a fifth of the whole is spent in asking for memory.
The dispatcher and the referee each kept a machine's connection, claims, slots and speed. The referee now owns them (51142280), and a simulation came out the same to the last digit. We did not time that.
