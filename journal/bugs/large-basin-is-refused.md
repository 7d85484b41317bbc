# The large town was refused as unsettled

**Found** when `basin.Large()` was run with 10 or 40 years. Release 0.5.0 refused it after all of its floods.

**Cause.** A flood with a series ended with its last row. The large town's polder is 17 km long, and the water of a breach is still running down it when the day ends.
Over the first 44 weighted years, 5.2 ± 2.1% of the loss came later than that, and the limit is 5%. So whether the study was refused was luck, and one that passed was a twentieth too low.
With weighted years, seed 1 happened to pass with 10 years, which made the bug look fixed. More years narrow the allowance for luck.

**Fix.** Such a flood goes on until it has settled, as a steady one does. That costs nothing: each unsettled flood was already run on for the check, and its later depths were then thrown away.
Going on holds the last row, which would make up a flood if the series was cut off near its peak. So it needs every series to have fallen, and a study whose series has not is checked as before.

A longer series for the made-up town would have hidden the fault, which any long polder has.

**The first rule for "fallen" made up floods.** It measured each series against its own lowest value, and did not look at the tide. Three small studies that had been refused then gave wrong losses.

| Series | Loss | With the series continued | Cause |
|---|---|---|---|
| a hydrograph of 85, 100 and 86 | 71,704 | 19,143 | It ends near its own lowest, so 86% of the peak was held for four days. |
| a hydrograph of 0 and 100 | 142,415 | not run | Two rows from zero passed for a steady flow's ramp. |
| a tide that ends high, before a lagoon | 0 | 1,364 | High tide was held until the lagoon was full, on the calm day too, so the house was left out as standing in the water. |

A flow must now end under a quarter of its peak, so the first two are refused again. Refusing the third would refuse the large town too, so its tide ebbs to the middle of its range instead.

**Tests.** `TestAFloodGoesOnAfterItsSeriesUntilItsPolderHasFilled`, `TestAHydrographThatIsCutOffIsNotHeld` and `TestASeriesThatEndsAtHighTideLosesWhatOneWithMoreTidesDoes`.
