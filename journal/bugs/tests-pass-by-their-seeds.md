# Simulator tests passed by their seeds

**Found by** earlier work ([quick-tests](../quick-tests.md)). We ran each test on 12 to 31 seeds, here and on 0.4.0. Three faults were the product's.

- **The first shards stood still** on 7 of 31 seeds, because each check gave a slow block its whole wait anew. A block's age now counts against its deadline, and none did. That costs about 0.015 in stretch where costs rise.
  A deadline of 12 shard times for all blocks cost 0.3, and left stalls. To count the age of the dear blocks that are cut out of order too cost 0.1.
- **A slow leader** passed its limit of 75,000 votes on 8 of 12 seeds, and on 6 in 0.4.0. Its blocks halved in 15 s, so it soon fell behind again. They now take 30 s, and all 12 seeds keep the old limits. Doubling sooner left 4 over.
- **A tiny noisy pool** failed on seed 4, which had been left out. [That is mended](small-pools-wait-or-fail.md), and the seed is back.

Three limits lie within the spread of the seeds, in 0.4.0 too, so there the tests were wrong.

| Test | What the seeds give | The first replacement |
|---|---|---|
| `TestRisingCostsEndInTimeWhileTheFirstShardsGrowSteadily…` | A stretch of 2.16 to 2.21 on eight classes, against 2.2 | Steady growth on five seeds, and 2.2 for their median |
| `TestUpsetsCostLittle` | Up to 3.4 when liars spend the job's risk budget, against 2.6 | 2.6 for the median of seven seeds with liars, and for each of two without |
| `TestALeaderThatKeepsUpCutsNoLargerBlocks` | On some, the last votes take four fifths of the leader's time, so it does not keep up | As it was on its seed. Two of those others have a leader that is a tenth faster. |

Tests that had moved to eight classes, when one class came to need three votes, run on one again too. Their limits there are one run higher.

We read the change that made three tests of `models/flood` serial (daa3a65). It removes only `t.Parallel`, and they assert what they did. 929f4d0, 1a8bb4c and c78b36a change inputs, or skip under the race detector, and drop no assertion.
We did not check the tests that 2f805f0 removed with their code.

## The limits of 0.4.0 are back

A tester who wrote none of this judged four replacements looser than the tests of 0.4.0. Two had moved from one class to eight, since one class now takes three votes. But jobs that began under 0.4.0 still take two there, so the simulator can now run that rule (`Rules.AnyPairs`).

| Test | What we measured | The test now |
|---|---|---|
| `TestRisingCostsEndInTimeWhileTheFirstShardsGrowSteadily…` | The case of 0.4.0 gives 2.08 to 2.10 on 16 seeds. Eight classes take 0.07 more runs a shard, and pass 2.2 on 1 seed of 12 here and on 2 in 0.4.0. | That case and its limit of 2.2, on its seed and two more. Eight classes keep 2.2 for their median, and 2.27 for each seed. |
| `TestUpsetsCostLittle` | The case of 0.4.0 gives 2.25 to 2.34. On eight classes without an upset, 2 warm jobs of 24 pass 2.6 here and 7 in 0.4.0, each after a catch. | That case, seed and limit. On eight classes each seed keeps 2.6, or 3.6 if a liar was caught in the job. That held on 25 seeds, and 7 are run. |
| `TestPlottersConfirmNoMoreThanTheirShareOfLooks` | It too had moved to eight classes. | The case of 0.4.0 runs beside that one, with its seeds and limit. |
| The noisy fleet's row | Three machines that are wrong on one run in five now often end a job rightly, which is better than the failure that 0.4.0 wanted. | On ten seeds at that noise, each job ends rightly or fails with that cause. That held on 40. |
| `three-owners.txt` | A caught machine that is right now serves its probation, and gives the third vote. | It is attached again, and stays wrong. The `strict` job waits. |

None of the four was the product's fault.
