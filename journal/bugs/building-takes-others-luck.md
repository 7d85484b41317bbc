# A building's loss was scaled by the luck of others

**Found** by the model that tested flood studies. A house on the quay lost $48,731 a year alone, and from $39,811 to $82,688 in its town.

**Cause.** The control variate corrected only the total. So that the parts would add up, every building was multiplied by the same ratio, though the luck was that of a breach which it never met.

**Fix.** The control variate is deleted. Its guess was not linear in the buildings' losses, so it could not be shared out, and a linear one would give seldom flooded buildings negative averages. In its place, a year in which a reach could fail is solved both ways, and each building takes the two losses by their exact chances.

My first version kept both floods whole, and a terrain of 3.4 million cells then ran out of memory. A year now keeps only their depths.

**Cost.** The luck of a second peak or a range is no longer taken out. With [the rare years](precision-stops-before-levee.md), the standard error of `flood init --basin` went from $3,850 to $14,731 at 1,000 years, so the same precision takes up to 15 times as many there. On the small estuary, where the sea decides the loss, the control saved 29 times the years of a plain average, and this saves 1.2 times. Its 95% interval held the truth in 95.5% of 200 seeds. The basin's baseline solves 1,235 floods for its years, where it solved 938.

**Test.** `TestOtherBuildingsChangeNeitherTheWaterNorABuildingsLoss`, and `TestWaysToFailGiveEachReachItsChance` for the draw.
