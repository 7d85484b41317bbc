# A gap beside an inflow passed too much

**Found by** a tester, a model, in trying [the limit on speed](../flood-speeding-up.md) against Bernoulli.

**How it showed.** A bridge narrows a level channel of 40 m, on cells of 5 m. The table divides its flow by the critical flow of the head before it. Release 0.7.0 had only friction here too.

| It leaves open | In the cell after the inflow's | In the next | 20 cells away |
|---|---|---|---|
| 10 m | 2.22 | 1.09 | 1.03 |
| 20 m | 1.57 | 1.42 | 1.11 |

Beside the sea, a gap passed 2.8 times its critical flow. Beside an inflow at a point it passed 2.2 times, and still 1.5 times at 20 cells away.

**Cause.** A cell that an inflow or the sea fed had no limit, and its water counted as having paid for three times the square of the speed at which it left.

**Fix.** `hydro/sources.go` has such water arrive as one stream, at its flow ÷ its section. Its cells then have the same limit as any other. The gaps above pass 1.00 to 1.13.

| Without this part | This went wrong |
|---|---|
| The section is the mean depth times the line's length | Halved cells make an inflow two cells thick, so the sum of its depths would double. |
| Half the square of the speed along the line counts | A channel at 40° on a slope of 2% ponded at its inflow, 1.87 times Manning's depth for 1.34. With the whole square, a gap against a bank passed 1.22. |
| On a sub-grid, a cell with a neck has the neck's speed | That channel stood at 2.6. |
| A point's section is the water within four cells | A point's stream was its own cell, so nothing changed. |

A point in wider water now stands higher: 1.8 m for 1.2, with 48 m³/s on a cell of 5 m. The old level was below the critical head of its own faces. Its water leaves as a jet, and a jet loses nothing but friction here. So a gap just before it passes what the point's own head allows, which is up to 1.6 times what the slack water at the banks would give. Muncie's levels are as near to HEC-RAS's as before.

**Tests.** `TestAGapBesideAnInflowPassesWhatBernoulliAllows` and the others in `hydro/sources_test.go`.
