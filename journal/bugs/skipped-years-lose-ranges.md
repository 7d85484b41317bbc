# Skipped years had the likeliest roughness on the maps

**Found** by the model that tested flood studies. A cell was wet in 11% of years for 20%, and a 10-year depth was 17 cm low.

**Cause.** Years under the 5-year peak were taken to be too small to make the 10-year map. With a wide range of roughness they are not.

**Fix.** [Every year is solved.](skipped-years-do-damage.md)

**Cost.** As given there.

**Test.** `TestOtherBuildingsChangeNeitherTheWaterNorABuildingsLoss`.
