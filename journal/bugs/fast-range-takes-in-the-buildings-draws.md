# Fast mode's range took in the buildings' draws

A tester, which was a model, found it in 0.6.0. One building with an uncertain floor had a 90% range of 418 to 4,699, where refits give 1,347 to 3,298.

**Cause.** A year's rank by loss was taken for the rank of its peak, so a common flood with a low floor got a rare peak's factor.

**Fix.** Years are grouped by their peaks, and each refit weighs those groups. The rare years fill the groups that are too rare to have years of their own. The range is now 1,368 to 3,405. It costs one more pass over each scenario's years.

**Test.** `TestTheRangeLeavesOutTheBuildingsDraws`.
