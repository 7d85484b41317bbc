# The T-year loss of a study of T years had too small an error

**Found** by the model that tested this round's flood fixes. Its interval held the truth in 21 of 60 seeds.

**Cause.** That loss is the worst year's, which lies anywhere beyond the period. The error was read only from the years below it.

**Fix.** It is at least the root of the mean square by which the rare years beyond the period pass the period's own loss. The interval now holds the truth in 56 of 60 seeds. The figure is still the worst year's, as the ORD tables define it, and so too high on average: by 20% in this case.

**Cost.** None.

**Test.** `TestTheErrorOfTheWorstYearHoldsTheTruth`.
