# Tests of pace were loosened

This weakness of the tests is open. A reviewer, a model, found it in reading their history.

**How it shows.** On eight classes, limits of 2.2 and 2.6 became 2.27 and 3.6, in `TestRisingCostsEndInTimeWhileTheFirstShardsGrowSteadily` and `TestUpsetsCostLittle`.

**Why it is open.** The test of rising costs has its limit of 2.2 again, though one of twelve other seeds takes 2.207. After a leader's death, 20 of 25 seeds take at most 2.34, and five take 2.76 to 2.99.
Each of those five has a catch. So small a job has the risk budget for one wrong first vote, and [no rule was found](../stretch-near-its-floor.md#one-flaky-machine-still-costs-a-small-job-its-pairs) that survives it without more wins for colluders.

**Test.** `TestKnownBug_pace_tests_were_loosened`, in `fleetsim`, has the old limits and is expected to fail.
