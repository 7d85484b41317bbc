# A hint of a job's cost

## The problem

Until its scouts are back, a job is cut into single shards. If they are short and the fleet is large, those take the leader seconds to count, while most of the fleet waits.

## Where a hint comes from

| Source | Verdict |
|---|---|
| The shards that `submit` tries, if the job has a `concat` output or keeps files | **Used.** It is measured already. A program can give its own figure. |
| The analyst's last timed job, with the same kernel and the same inputs or set | **Used.** It costs nothing, and covers another seed, a sweep's variants and a study's later jobs. A new leader has none. |
| Having `submit` try shards of every job | Not built. Two shards of `brisk` take 0.5 s, and the hint saves 0.6 to 0.8 s. Every job of longer shards, and every job on a small pool, would only wait. |

[short-shards](short-shards.md) had rejected the last job's cost, since one kernel's shards can hold one year or ten thousand. That is still true, so a wrong hint had to be cheap.

## What it may do

A hint sizes a job's first blocks, and says when a few of its first runs are worth a copy. Fair shares, speeds and deadlines ignore it. Otherwise a low one would buy more than a share, and have every agent taken for stalled.

These are mean stretches of 2 to 12 simulated jobs on a tenth of half of each fleet, and are good to about 0.06.

| | `brisk`, right hint | `brisk`, 5 times too high | `field` at 2 s, right | 10 times too low | 10,000 times too low |
|---|---|---|---|---|---|
| No hint (3af03a67) | 3.47 | | 2.73 | | |
| Full-sized blocks until scouts are due (e723ad79) | 3.13 | 3.60 | 2.66 | 3.22 | 3.68 |
| At most two shards for each slot (2a0411c5) | 3.74 | 3.76 | 2.65 | 2.67 | 2.66 |
| **Full-sized blocks, but only to fill each agent once** (0774e599) | **3.21** | **3.34** | **2.66** | **2.83** | ignored |

A hint under 0.1 s sizes nothing, since such scouts are back at once. So a hint that is ten times too low is about the worst lie, and it costs its own job 0.1.

**A wrong guess.** We expected the careful design to keep most of the gain. It was worse than no hint: it filled the whole fleet with blocks of half the size that the leader needed.

Warm jobs of the benchmarks differ only in their seeds, so each has a right hint from the one before. A cold job has none.

At first a hint only lengthened a first run's time. It now sets it, at twice the hint. In the exodus of `tidelab sim day` on 1,000 agents, one run each, that took small jobs' p99 from 21 shard times to 17 with shards of 1 s, and from 11 to 15 with shards of 10 s.
