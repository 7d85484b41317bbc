# Skipped years counted as years in which the levee held

**Found** by the model that tested flood studies. A reach that guarded empty farmland was said to fail in 10% of years, for 25%.

**Cause.** A year was skipped if no building could lose anything. Its strengths were then never drawn, and references with sound levees stood in for it on the maps.

**Fix.** [Every year is solved.](skipped-years-do-damage.md)

**Cost.** As given there.

**Test.** `TestOtherBuildingsChangeNeitherTheWaterNorABuildingsLoss`.
