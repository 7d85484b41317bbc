# Alarms: what a confirmed lie should cost a job

## The problem

After [the budget of votes](one-budget-of-votes.md), colluders with 12% of a fleet won 36 jobs of 50 with `tail-wave`, where they had won 7. They also had wasmtime blamed in about one job of 100.

## The cause

I listed the votes on every block that they had gambled on, with the command in that entry.

| | 6bd92a14, 30 jobs | With the budget, 50 jobs |
|---|---|---|
| Gambles in a job | 26.6 | 13.4 |
| A friend gave the second vote | 48% | 44% |
| Friends gave the second and the third | 13% | 15% |
| Those who lied, and were caught | 91% | 75% |

No draw had become kinder to them. These colluders stop gambling once one is backed. Under the budget they are idle, so a backer starts at once, and the wave ends at half its size.
In a full wave, nearly every winner also backs a gamble that is lost, and is caught there. Its votes are then void, which is also where the old extra run came from.

So the low count had been the colluders' own mistake. With `tail`, which keeps 9 gambles open and not 27, they win 36 of 50 at 6bd92a14 too. To undo the budget would have mended nothing.

## The options

| Option | Why, or why not |
|---|---|
| No choice among candidates for a contested block | Over half of the won blocks never had an honest vote. |
| Four votes for the gambles that come after many lost ones | The first pairs alone won 12 jobs of 50, which is more than before. |
| Idle checks for blocks whose three voters were chosen among many | It would find wrong seals, and prevent none. |
| **Four votes on every block, once a confirmed lie is outvoted** | It reaches the pairs that have won already, and an honest pool next to never pays for it. |

Only the last was built. Pools of up to eight owners are left out, since each of their blocks would wait for every owner.

## What it gains

These are wrong jobs with 12% colluders. Blocks of many shards are 50 jobs of that command. Single shards are 100 jobs, with `--fleet full --max-block 1 --shards 1500 --seed 1` and no limit on votes.
Release 0.5.0 (1e91748) was given the two flags that it lacked. The code without alarms is 0bc211f9, and c10ded5e adds them.

| Tactic | Many: 0.5.0 | 6bd92a14 | No alarms | **Alarms** | Single: 0.5.0 | 6bd92a14 | **Alarms** |
|---|---|---|---|---|---|---|---|
| `tail-wave` | 14 | 7 | 28 | **6** | 22 | 16 | **1** |
| `tail` | 43 | 36 | 36 | **9** | 47 | 43 | **10** |
| `fast` | 35 | 38 | 35 | **19** | 39 | 43 | **8** |
| `plain` | 13 | 16 | 16 | **7** | 36 | 37 | **6** |
| `at-once` | 37 | 31 | 30 | **13** | 16 | 17 | **3** |
| `linger` | 25 | 27 | 24 | **10** | 16 | 25 | **4** |
| `dodge` | 29 | 31 | 30 | **19** | 26 | 23 | **16** |
| `fish` | 34 | 35 | 28 | **10** | 28 | 40 | **9** |
| `wary` | | | 43 | **26** | | | |
| `patient` | | | 37 | **28**, and 34 in an earlier run | | | |

Over 300 jobs, `tail-wave` won 14%, and 11% stayed undisputed. Before the budget those were 23% and 11%, and with it 66% and 28%. An attacked job now takes 4 to 6.5 runs a shard, where it took 3 to 4.7.

**It is no bound.** `patient` colluders gamble one at a time, and mostly win before any alarm. And 80 among 40,000 seldom confirm a lie that then loses, so the stated risk takes no credit for alarms.
With `wary`, at ten times that share and with `--no-alarms`, it came out as before. At the true share, five jobs of 100,000 shards gave odds of a pair of 0.07 in all, and 0.06 at both older commits.

## The main job's slow runs

The same budget explains them. I gave 2,000 agents of `field` the 20 flaky machines and the risk budget of 20,000. That pays for two candidates, so two faults on first votes end a job's pairs, or one whose block had two candidates.
Such a job had a stretch of 3.2 to 3.7, and the others 2.7 to 2.85. With no liar at all, 20,000 simulated agents had 2.78. These are means of 20 seeds, good to 0.05 to 0.09:

| Stakes | Second job | Third job |
|---|---|---|
| Everyone gets all that is left | 3.15 | 2.75 |
| **As they are** | 3.06 | 2.85 |
| For 2.5 times the faults that are expected | 2.98 | 2.87 |

None is better, so what each cell learns of faults can hardly matter either. Without liars, 3,000 agents had 2.69. An earlier deadline for long blocks gave 2.67, and 3.53 for 3.55 on `desktops`. Draws that are more, or less, even gave 2.70 and 2.73.
Those are all within the noise, and none was committed. [A flaky machine cannot be told from a gambler](stakes.md#what-no-design-can-do), so a job that outlasts more faults would give colluders more wins.

## Blaming an engine

Two drawn owners spoke for an engine, and three for the interpreter. Colluders answer first, so they won one of those steps now and then.
Both compilers are now polled to a lead of 12 owners before the interpreter is asked, and no engine is blamed if they agree. A lone liar's trial still takes two runs, and a true fault takes about 20 more, once.
I did not let a vouched machine decide: a miscompile may be on one processor only, and the operator's may be another.
No engine was blamed in the 1,550 jobs that were counted last. With the old rule, 4 of 900 had one blamed.

## What a second reading found

The first two are mended by ec829370.

- **One silent agent hid a miscompile.** A pool of up to 13 owners cannot give a lead of 12 without it, and waited for ever, with the wrong seal in doubt but undisputed.
  An agent that has held a block for 16 times its expected time, and ten minutes more, now counts as unable until it answers one. That also ends a small pool's quarrels, which it could hold up before.
  On real processes, five owners and a silent one had such a seal disputed within 12 minutes.
  This goes by a lease's running time. I did not try an agent that keeps starting that afresh.
- **Two liars stalled a few offices.** Only pools of few *machines* were spared alarms. With three honest offices left, or in a small group, a job or its recheck waited for a fourth owner. Alarms now count the owners who may run the job.
- **Machines that are wrong alike do set off alarms.** Nine in 500 meet about as often as 80 in 40,000. On `field`, with 5,000 shards, they alarmed 18 cold jobs of 30 as `always`, 14 warm ones as `sleeper`, and 6 as `same-bug`.
  Those took 4.0 to 4.4 runs a shard, and the others 2.8 to 3.1. Scaled to the main job's 20 `always` liars, that is about one cold job in 16. I left it, since such machines do confirm each other's lies.
  One liar cannot cause an alarm, and two must be drawn for one block: a fault search's suspects do not count.
- **An alarm does not hold the leader up.** At the end of 2,000,000 blocks of one shard, the longest command of `BenchmarkAlarm` took 58 ms on a busy machine.
