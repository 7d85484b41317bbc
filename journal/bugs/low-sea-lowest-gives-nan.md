# A low `sea.lowest` gave NaN

A tester, which was a model, found it in 0.6.0. `flood check` passed the study, and `flood run` failed with NaN.

**Cause.** Sea levels are spaced by their logarithm above an origin, and that `lowest` lay below it.

**Fix.** It now counts as at least one scale above the origin. Moving the origin down instead would waste most of the rungs on levels that no year has. There is no cost.

**Test.** `TestALadderOfSeaLevelsRisesFromAnyLowest`.
