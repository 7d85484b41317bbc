# A study's stop swapped in a job with no vouched votes

A tester, a model, found this. A study's second run asked for vouched votes. A stop at the first run's length cancelled that job, and made the first run's current. The study was then sealed on a result that no vouched machine had seen.

**Cause.** Two jobs passed for lengths of one another if only their contracts and strictness matched.

**Fix,** from version 6 of the rules. They must have the same group too, and vouched votes if those are asked for.

**Cost.** Such a stop cuts the vouched job, which may have shards left to run.

**Tests.** `TestAStopTakesUpNoJobWithWeakerTerms` fails without the fix, and the tester's script passes.
