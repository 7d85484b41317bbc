# Tests of pace were loosened

This weakness of the tests is open. A reviewer, a model, found it in reading their history.

**How it shows.** On eight classes, limits of 2.2 and 2.6 became 2.27 and 3.6, in `TestRisingCostsEndInTimeWhileTheFirstShardsGrowSteadily` and `TestUpsetsCostLittle`.

**Why it is open.** The old limits do not hold. Of seven seeds with a leader's death, the two with two catches took 2.89 and 3.15. A catch makes a job take more votes, which keeps it safe, so only work on speed could pass them.

**Test.** `TestKnownBug_pace_tests_were_loosened`, in `fleetsim`, has the old limits and is expected to fail.
