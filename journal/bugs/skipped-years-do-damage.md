# Full mode skipped years that did damage

**Found** by the model that tested flood studies. With two reaches, a house lost 16 to 22% less alone than beside a shed that kept every year from being skipped.

**Cause.** Years were skipped below a reference flood that did no harm with every reach at its weakest. But a breach upstream relieves the river, so that flood is not the worst for a town downstream.

**Fix.** Skipping is deleted. More references would have mended this case, but not [the chances](skipped-years-hide-breaches.md) or [the maps](skipped-years-lose-ranges.md) of the skipped years. The maps job no longer reads the buildings.

**Cost.** Muncie in full mode, with 200 years, took 26 CPU-seconds where it took 13 (one run each). A study whose buildings flood once in 50 years now solves 50 times as many years' floods, and should use fast mode if it draws only a peak. One that draws more skipped at most four years in five.

**Test.** `TestOtherBuildingsChangeNeitherTheWaterNorABuildingsLoss`, on made-up polders with one or two reaches, with and without a range of roughness.
