# A breach that was still opening counted as settled

**Found by** a tester, a model, who ran studies as an analyst would.

**How it showed.** With `breach_hours = 18`, a town behind a reach that failed in 11% of years lost $0 a year, for $8,547.

**Cause.** The sill falls evenly from the crest, so no water passes until it is below the river. Only water that moved counted against a flood having settled.

**Fix.** What a failed breach has yet to deepen, under water that it holds back, counts as an hour's rise. A steady flood goes on, and one of a fixed length stops the study with that cause.

**Cost.** Such floods run until their breach is open.

**Test.** `TestAFloodGoesOnUntilItsBreachHasOpened`.
