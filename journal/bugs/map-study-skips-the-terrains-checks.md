# A study of maps skipped the terrain's checks

A tester, which was a model, found it in 0.6.0. Under maps of levels, an undeclared 0 for missing data put houses under 11 m of water, and a ground that was 6 m off passed.

**Cause.** Such a study only sampled its terrain, and had its own, looser rule for grounds.

**Fix.** It uses the solver's checks of both. That reads a terrain of up to 25 million cells whole, for 400 MB. A marker on which no building stands passes, since it may be the sea under a cliff. Of a larger one it checks the values that it samples, and does not search it for seams.

**Test.** `TestMapsOfLevelsHaveTheirTerrainChecked`.
