# Larger pages for small jobs

A job of up to 4,066 shards had a page for each shard, and no block is larger than its page. So each shard cost three votes and a stored value, however busy the servers were.
[Storing such a page once](small-jobs-cost.md) left the votes. A sweep is thousands of such jobs.

## Where the size of a page comes from

| Option | What speaks for or against it |
|---|---|
| One vote for several pages | The export stays as it is. But each shard still has a value to send, store and keep for good. Not built. |
| A new function of the contract, with fewer pages | The seal needs no new line. But a job that is cut short would get smaller pages, and lose the blocks that no longer fit. Its first blocks would have to stay small. Not built. |
| **A least level for each job, which its seal names** | A stop keeps the level, so any settled first shards fit. An extension may raise it. Two exports of one contract may differ, so comparing them first adds the finer one up. |

The level leaves a job at least 16 pages, of at most 64 shards. It is zero for shards that write over 64 KiB, or are said to take 30 s. Those gain little, and are better audited and mended one by one.
A seal names the level only if it changes the pages, so the exports of tiny and of large jobs are still of version 1. So are those of [an earlier command's jobs](bugs/old-study-on-a-new-pool.md).

It costs three things. An audit of a job of under 2,000 shards recomputes at least a thirty-second of it. The sample on a second engine runs whole blocks, and took 1,880 runs for 1,000 shards where blocks had four.
And checks after the seal were logged by whole pages, so a busy pool's new leader lost hours of them: one seal waited 24.7 hours in place of 19.1. They are now logged block by block, and it waits 18.3.

## When blocks fill the pages

The first version let the usual blocks of four into every job. A job of 4,000 shards on 40 machines took 38.4 to 40.7 s in place of 37.1 to 40.4, and two tests of stretch failed. So a job that stands alone is cut as before, unless its shards are shorter than a round trip.

| Change | By itself, in the simulator |
|---|---|
| Larger pages, and blocks that go by the whole line of jobs | 3,000 jobs of 100 shards keep 43% of a fleet busy, in place of 29% |
| On a full fleet, blocks of a machine's width, or of four | over 80% |
| In a line, a hint does not age | Jobs of 1,000 shards take under 0.5 votes a shard. With an ageing hint most of the later jobs had blocks of 4 in place of 16. |
| Small agents get that width too | 18% fewer votes in a day, and 11% where the servers need larger blocks anyway. Each small block had left scraps for the next agents. |
| A variant's turn is a sixteenth of its lead, and no longer all of it | Not measured alone. With all changes, the slowest variant of five sweeps has 0.87 to 0.97 of the mean, at about 500 shards each. |

## On real processes

`tidelab bench mix --agents 4000 --shards 1000000 --variants 250 --faster 12 --server-cores 4`, one run each. The machine had about twice as many busy threads as cores, so the CPU times are several times those of a quiet one. Each row has the changes above it.

| | Busy | Accepted shards a second | Votes a second | Servers' µs a shard | Small jobs' p99 |
|---|---|---|---|---|---|
| Before, with 2,500 agents at `--faster 5`, which was all that it could take | 96% | 1,809 | 5,726 | 1,858 | 11.3 |
| Larger pages, at `--faster 16` | 36% | 1,688 | 5,039 | 1,820 | 29.6 |
| No slots are reclaimed from blocks that only seem long | 86% | 5,175 | 5,256 | 648 | 28.4 |
| Four doublings in place of two, which was taken out again | 90% | 5,193 | 5,432 | 658 | 27.5 |
| One width for all agents, which grows with the doublings | 94% | 6,155 | 5,764 | 600 | 23.8 |
| It grows with the leader's busy time | 98.5% | 5,747 | 3,110 | 631 | 14.8 |

We twice guessed wrongly at what kept blocks at four shards. A count of the cuts showed it: the leader's lock was 85% busy, and yet it never counted as short, so the doublings stayed at 0.75.

In the last run nine sweeps of ten could not be stopped, since their variants had only about 20 shards each, in blocks of 16. A variant's block is now held to a quarter of its lead. One run with that, in which the fleet's own cores were full, was worse: 84% busy, 3,881 shards a second, a p99 of 28.4, and two sweeps that could not be stopped. So single runs here differ by more than the last rows do.
Halving the votes did not lower the CPU time. The profile is flat by then: requests, maps' objects, tending jobs, and 10 to 19% for moving the leader's growing heap into huge pages.

## Colluders

`tidelab sim trust plotter --agents 300 --shards 3000 --seed 1001 --tactics tail-wave --max-block 64 --votes-per-second 30` gives a small fleet the blocks of a large one. Before, this job had only single shards.

| Further flags | Jobs | Wrong before | Wrong after | Odds of a win by two votes, before and after |
|---|---|---|---|---|
| `--share 0.05 --classes 1,1,1,1,1,1,1,1 --claim 0,1` | 300 | 18 | 7 | 15.3 and 14.8 |
| `--share 0.03 --policy paired` | 120 | 1 | 3 | |

The second row is too small to show a difference. The runs a shard of the first rose from 3.87 to 4.25, since a catch reopens whole blocks. Other rules changed between the two builds too.
