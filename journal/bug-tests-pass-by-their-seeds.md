# Simulator tests pass by their seeds

Earlier work noted this ([quick-tests](quick-tests.md)). We ran each test on seeds 0 to 30, and fixed one fault of the product. The bug stays open.

**The first shards stood still** on 7 of those seeds, because each check gave a slow block its whole wait anew. A block's age now counts against its deadline, and none did. That costs about 0.015 in stretch where costs rise.
A deadline of 12 shard times for all blocks cost 0.3, and left stalls. To count the age of the dear blocks that are cut out of order too cost 0.1.

The other limits lie within the spread of the seeds. Each old limit is kept in `TestKnownBug_tests_pass_by_their_seeds`, and the ordinary tests check what held on every seed that we tried:

| Test | The old limit | The ordinary test now |
|---|---|---|
| `TestRisingCostsEndInTime…` | A stretch of 2.2, where seeds give 2.15 to 2.23 on eight classes | Steady growth on five seeds, and 2.2 for their median |
| `TestASlowLeaderKeepsUpWithItsFleet` | 75,000 votes, where seeds give 71,700 to 78,200 | Votes under 0.7 of the runs on three seeds, and a median stretch of 3.3. It fails if blocks never grow. |
| `TestUpsetsCostLittle` | 2.6, which liars pass when they spend the job's risk budget | 2.6 without liars, and right results with them, on seeds 1 and 8 |
| `TestALeaderThatKeepsUpCutsNoLargerBlocks` | 98% single votes, where 4 seeds give about 97.5% | Unchanged |

A second reader judged the first three less strict than they were. `TestATinyNoisyPoolEndsItsFirstJob` has seed 4 again: see [small pools](bug-small-pools-wait-or-fail.md).

We read the change that made three tests of `models/flood` serial (daa3a65). It removes only `t.Parallel`, and they assert what they did. 929f4d0, 1a8bb4c and c78b36a change inputs, or skip under the race detector, and drop no assertion.
We did not check the tests that 2f805f0 removed with their code.
