# A map's cost swung with the seed

A tester, which was a model, found it in 0.6.0. The 1,000-year map was often said to cost less than a shallower one, with no error stated.

**Cause.** The cost was read off the end of a line through as few as ten simulated years.

**Fix.** The first shard prices each map with 500 years' draws, and the results give the mean and its standard error. That is the work of 500 flooded years for each map.

**Test.** `TestAMapsCostDoesNotDependOnTheYearsThatMeetIt`.
