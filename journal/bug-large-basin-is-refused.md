# The large town was refused as unsettled

**Found** when `basin.Large()` was run with 10 or 40 years. Release 0.5.0 refused it after all of its floods.

**Cause.** A flood with a series ended with its last row. The large town's polder is 17 km long, and the water of a breach is still running down it when the day ends.
Over the first 44 weighted years, 5.2 ± 2.1% of the loss came later than that, and the limit is 5%. So whether the study was refused was luck, and one that passed was a twentieth too low.
With weighted years, seed 1 happened to pass with 10 years, which made the bug look fixed. More years narrow the allowance for luck.

**Fix.** Such a flood goes on until it has settled, as a steady one does. That costs nothing: each unsettled flood was already run on for the check, and its later depths were then thrown away.
Going on holds the last row, which would make up a flood if the series was cut off near its peak. So it needs every series to have fallen, and a study whose series has not is checked as before.

A longer series for the made-up town would have hidden the fault, which any long polder has.

**Test.** `TestAFloodGoesOnAfterItsSeriesUntilItsPolderHasFilled`.
