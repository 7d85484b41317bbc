# The town had a loss, and no building had any

**Found** by the model that tested flood studies. Where no year met a breach, the town lost $14,140 a year, each building $0, and the range had no width.

**Cause.** The control variate alone knew of the loss, and the buildings, the reaches and the range were read from the plain years.

**Fix.** [Each failure counts by its chance](building-takes-others-luck.md), for each building and reach, and the range reweighs those same values. A study whose years all lose nothing, while rarer floods do, gives no range.

**Cost.** As given there.

**Test.** `TestABreachThatNoYearMeetsHasItsBuildingsAndItsRange`. `TestAFailureTooRareToBeMetStillCounts` now holds to 0.1%, where it allowed 30%.
