# Every machine wrong now and then

## The problem

With every machine wrong on one run in 500, a job never ended. A catch voided all the votes that the pool remembered of that machine, which are several hundred, and running those again brought about one more catch.
Probation made it worse: 500 right shards in a row take such a machine about 860, which is more than it does between two faults. Even with no voiding at all, a job took a stretch of 4.8.

Two votes cannot be kept on such a fleet, since each fault on a first vote looks like a lost gamble. So the floor is 3, and `strict` on `field` takes 3.2. The target of 3.7 leaves about 80 runs for each fault.

## Who may be forgiven

A colluder can look exactly like a machine with a passing fault: it gambles once, and answers rightly when asked again. So whatever a passing fault is spared, colluders are spared too.

| Option | Verdict, on paper |
|---|---|
| Forgive a fault that does not repeat, on any fleet | Colluders get several gambles each, and stay to back others. That multiplies the risk of every `strict` job. |
| Forgive it in a worker with a long record | A fifth of the faults come within 100 shards of the last. Their probation alone would take a third of the fleet. |
| Bar the worker for the rest of the job | It idles 14% of the fleet on average, which is a stretch near 4. |
| **Forgive only while the whole fleet is noisy, and then take no quorum of two** | Chosen. Other fleets keep their rules, and on this one the larger part of the risk is gone. |

The fleet is judged by how many different workers are wrong, and not by how many faults there are. So 80 colluders cannot turn the rules, however often they lie. Nor can a class with one bug: an answer that two workers share
is never a slip, and is not counted. An office with a twentieth of the fleet can, by burning it, and then faces three votes on every block.

We first meant to reopen each slipping worker's blocks of two votes. But every worker slips in time, so that is 40,000 searches of all remembered pages. One pass when the fleet turns noisy reopens the same blocks.

## Gambles at a quorum of three

With slips, a colluder could open five gambles at once and lose four. Only a first vote can be a gamble, so only a slip on one costs anything: the worker's other first votes need a fourth backer. That is one more friend to draw.

| Which first votes are doubted | Runs a shard, warm | Stretch | Fleet |
|---|---|---|---|
| all of that worker's in the job | 3.27 | 3.57 | 2,000 agents, 4 seeds |
| **those that were open, and those of its next 500 shards** | 3.20 | 3.50 | 1,000 agents, 4 seeds |

The first rule, which was never committed, tends to four votes on every block in a long job. A gamble that was over before the lost one began needs no doubt: had it won, the colluders would have stopped.

**Finding the open first votes** at first read every page that the worker had voted in, as a catch does, in steps of the usual size. That cost nothing on 2,000 agents, and little on 8,000. But both the
slips and the pages grow with the job. At full size the steps fell minutes behind, the job waited for them, and its stretch was 5.4. A job now lists its first votes from its first doubt on.

## What came of it

| `noisy`, warm | Median stretch | Worst |
|---|---|---|
| simulated at full size, one seed, three jobs | 3.68 | 3.73 |
| simulated, 8,000 agents, 5 seeds, before that list | 3.59 | 3.65 |
| a real pool of 200 stand-ins on three busy cores, three jobs of 10,000 shards | 3.42 | 3.42 |

Colluders at ten times their share won 37 of 500 jobs on a noisy `field`, all with three votes. On a quiet one they won 30 that way, and 5 more with two, which count ten times as much at their real share.
Before the list of first votes they won 34, and 34 and 37 when they gambled from the start or 27 at a time. These jobs are short, so each colluder has one gamble. One that is eight times as large as others has two or three in a job of 2 million shards, on either fleet.

## Tiny pools, and too much noise

A caught worker cannot vote again on its voided blocks, so two catches leave a pool of three or four without owners for some. On the old rules 7 of 8 simulated first jobs of 1,000 shards stuck there.
With more noise, a fleet of any size ended with all but two workers on probation, and waited for ever. We added rules one at a time (e8548c6), on three machines that are wrong once in 500 runs:

| Rule, on top of those before | First jobs that did not end | Worst stretch of the rest |
|---|---|---|
| Two faults make a pool of up to four noisy. Up to eight voters, the catches that led there are judged again as slips. Probation goes on while a job lacks voters. | 2 of 7 | |
| Slipping too often is no catch in a pool of up to four. Slips are judged in bunches, so that had caught sound machines. | 3 of 30 | 18 |
| A quarrel between the other two counts as the second fault, since nobody may be left to judge it. | 1 of 40 | 12 |

That one had a block on which two of the three were wrong, which chance gives to 1.2% of such jobs. It now fails and asks for another owner. Pools of four, five and eight ended 50 of 50 jobs, already without the last rule.
None of this helps a lone liar, who cannot outvote two others whether or not it is caught, and a pool of up to four promises no more. 6,000 trials of `small-pool` had no wrong or stuck job.
To let a voided worker vote again would have been more general, but "a committed vote is final" holds up acquittals, the risk budget and fault searches.

A job fails on noise once workers on probation have been wrong 20 times while it lacked voters. A limit on runs a shard would not do: a stuck job runs nothing.
At 2% and 20% noise, every job on 3 to 40 machines then ended or failed with that cause. At 0.7%, a job on 100 machines still ended, with 4.7 runs a shard.

## What is left

- The first job at full size took 4.34, with 85 s in its last 1%. The four after it rose from 3.66 to 3.73, and we have not found out whether that goes on.
- Small pools do worse: 8 agents with 2,000 shards a job took a stretch of 4.1.

## The losers' code

The rules that never ended are in 9ee8d5f, and the three other ways to forgive were not built. The search of every page for open first votes is in 578f776, until 9d9c781. Slips and the quorum of three came together, and were not timed apart.

## The rules in detail

These are the details behind [the manual](../docs/trust.md#a-noisy-fleet), as of release 0.8.0.

If every machine is wrong now and then, track records say nothing, and voiding them would never end. The fleet is *noisy* once one worker in 20, and at least three,
have each given a wrong answer of their own within about 300 shards. In a pool of three or four machines, two are enough. `tidepool doctor` then warns, and until that passes:

- Every block needs three votes, unless one of two is [vouched for](../docs/trust.md#vouched-machines). That includes screening jobs, and blocks that were settled before.
- A wrong answer is a *slip*, which voids only that vote. In a pool of five or more, its worker runs the block again, and the same answer starts a fault search.
- A worker is still caught if another gave the same wrong answer. In a pool of five or more, it is also caught if it keeps slipping more often than once in 100 shards.
- A slip on a first vote may have been a gamble. So that worker's open first votes in the job, and those of its next 500 shards, need a fourth vote.

A job also fails if all of a tiny pool have voted on a block without a winner, four times over.
