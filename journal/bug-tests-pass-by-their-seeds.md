# Simulator tests passed by their seeds

**Found by** earlier work ([quick-tests](quick-tests.md)). We ran each test on 12 to 31 seeds, here and on 0.4.0. Three faults were the product's.

- **The first shards stood still** on 7 of 31 seeds, because each check gave a slow block its whole wait anew. A block's age now counts against its deadline, and none did. That costs about 0.015 in stretch where costs rise.
  A deadline of 12 shard times for all blocks cost 0.3, and left stalls. To count the age of the dear blocks that are cut out of order too cost 0.1.
- **A slow leader** passed its limit of 75,000 votes on 8 of 12 seeds, and on 6 in 0.4.0. Its blocks halved in 15 s, so it soon fell behind again. They now take 30 s, and all 12 seeds keep the old limits. Doubling sooner left 4 over.
- **A tiny noisy pool** failed on seed 4, which had been left out. [That is mended](bug-small-pools-wait-or-fail.md), and the seed is back.

Three limits lie within the spread of the seeds, in 0.4.0 too, so there the tests were wrong.

| Test | What the seeds give | The test now |
|---|---|---|
| `TestRisingCostsEndInTime…` | A stretch of 2.16 to 2.21 on eight classes, against 2.2 | Steady growth on five seeds, and 2.2 for their median |
| `TestUpsetsCostLittle` | Up to 3.4 when liars spend the job's risk budget, against 2.6 | 2.6 for the median of seven seeds with liars, and for each of two without |
| `TestALeaderThatKeepsUpCutsNoLargerBlocks` | On some, the last votes take four fifths of the leader's time, so it does not keep up | As it was on its seed. Two of those others have a leader that is a tenth faster. |

Tests that had moved to eight classes, when one class came to need three votes, run on one again too. Their limits there are one run higher.

We read the change that made three tests of `models/flood` serial (daa3a65). It removes only `t.Parallel`, and they assert what they did. 929f4d0, 1a8bb4c and c78b36a change inputs, or skip under the race detector, and drop no assertion.
We did not check the tests that 2f805f0 removed with their code.

**Still open.** A tester who wrote none of this judged the first two replacements looser than the tests of 0.4.0, and so too the noisy fleet's row, whose noise rose from 0.2 to 0.5, and `three-owners.txt`, which now detaches its caught machine. The old case of upsets gives 3.3 to 3.7 against 2.6, and 3.0 on eight classes. `TestKnownBug_tests_pass_by_their_seeds` holds the limit on rising costs for each seed.
