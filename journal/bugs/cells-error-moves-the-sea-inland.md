# Split cells moved the sea inland

A tester, which was a model, found it. At a river's mouth the loss was 150,028 ± 6,129, and 163,044 on cells of half the size.

**Cause.** All four quarters of a sea's cell held its level, so the river grew shorter. On a finer terrain it grows longer.

**Fix.** Only the quarters on the terrain's edge hold it.

**Test.** `TestSplitCellsHoldTheSeaWhereAFinerTerrainDoes`.
