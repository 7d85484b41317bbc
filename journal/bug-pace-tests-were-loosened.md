# Tests of pace were loosened

This weakness of the tests is open. A reviewer, a model, found it in reading their history.

**How it shows.** On eight classes, limits of 2.2 and 2.6 became 2.27 and 3.6, in `TestRisingCostsEndInTimeWhileTheFirstShardsGrowSteadily` and `TestUpsetsCostLittle`.

**A fix to try.** Bound the runs that one catch may cost.
