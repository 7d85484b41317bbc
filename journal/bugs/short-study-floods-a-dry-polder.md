# A short study flooded a dry polder

A tester, which was a model, found it in 0.6.0. With 1,000 years, the 500-year loss was about 700,000 ± 220,000 where the truth is 0.

**Cause.** The ORD tables take the second worst year for that period, which may lie past a levee's top. Its error took in only a third of that leap.

**Fix.** The error takes in the whole leap, by the [fix for a longer study](fast-period-error-misses-a-levee.md). The figure is still that year's.

**Test.** `TestTheErrorsOfStratifiedYearsHold`.
