# A held tide left out a lagoon's houses

A tester, which was a model, found it in attacking [the new calm day](../calm-day.md). No release had it. With `duration_hours` and a table that ends at high water, dry houses were left out: 0 for 543,000.

**Cause.** The calm day runs on until it has settled, and held that last row.

**Fix.** Every calm day's tide ebbs after its last row. There is no cost.

**Test.** `TestACalmDaysTideEbbsAfterItsLastRow`.
