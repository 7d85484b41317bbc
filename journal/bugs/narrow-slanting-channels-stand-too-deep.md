# Narrow, slanting channels stood too deep

**Found by** a tester, a model, in trying [the limit on speed](../flood-speeding-up.md) against Manning's depth.

**How it showed.** A straight channel with sheer sides crosses cells of 5 m at a slant. The table divides its depth by Manning's, on a slope of 1%. In brackets is the same without the limit, as in release 0.7.0.

| Its width | At 10° | At 20° | At 30° |
|---|---|---|---|
| 7 m | 1.14 (1.14) | 1.27 (1.27) | 1.35 (1.35) |
| 10 m | **1.52** (1.13) | 1.20 (1.20) | **1.49** (1.27) |
| 15 m | 1.07 (1.07) | 1.12 (1.12) | 1.15 (1.15) |
| 10 m, with `subgrid = 2` | **1.43** (1.09) | **1.70** (1.20) | **1.65** (1.27) |

On a slope of 0.2%, the first of those in bold is 1.18 (1.05). The worst seen was 2.04 (1.20), with that sub-grid on a slope of 2%.

**Cause.** Where a channel of two cells steps aside by a row, one face joins its cells. Its water goes twice as fast there, which is more than the limit leaves free, so each step was charged as a bridge. The deeper water behind it was slower, and brought still less to the next.

**Fix.** `hydro/neck.go` finds those necks in the terrain: up to three faces, where both banks step the same way, at most a cell apart. There, what the water has paid for beyond its own speed grows with that speed's square. A sub-grid's face takes the neck of its finer ones.

Each option was tried on 135 channels: 10, 12 and 15 m wide, at 5° to 40°, on slopes of 0.2% to 2%, and in cells of 1, 2 and 3. The table divides their depths by those without the limit.

| Option | Channels with a place over 1.1 | Worst place | Worst mean | Why it was left |
|---|---|---|---|---|
| As it was | 33 | 2.21 | 1.67 | |
| A face's charge counts as paid, as a crest's does | 31 | 2.21 | 1.11 | The first neck still choked. And a second bridge cost nothing: 0.92 m stood before it, for 1.44. |
| Necks of one face | 13 | 1.82 | 1.17 | |
| Necks of up to three faces | 2 | 1.41 | 1.10 | |
| Those, with 2.25 free on a sub-grid | 0 | 1.03 | 1.00 | A diagonal gap passed 1.06, and its test allows 1.05. |
| Those, whose banks may step a cell apart | 0 | 1.09 | 1.01 | A gap in a diagonal dike passed 1.48. |
| **The same, only where the channel's far banks are within two cells** | 0 | 1.09 | 1.01 | |

Finding the necks from the flow across each face mended the terrain's own cells, but a sub-grid hides that flow.

At Muncie, whose channel is one or two cells wide, the levels are again 0.52, 0.78 and 1.04 ft from HEC-RAS's, for 0.52, 0.74 and 0.99 with the bug. The solver and the oracle now agree within 0.2 mm there, and the stated error of the cells is 15%.

**Still so.** Friction alone makes these staircases 1.02 to 1.33 times Manning's depth, as in 0.7.0. A real narrowing that has just a neck's shape is taken for one. The necks come from the beds and walls at any level, and not from the water's.

**A second trial,** by another model, had 225 channels: 9 to 25 m wide, at 3° to 45°, on slopes of 0.2% to 3%, and in cells of 1, 2 and 4. The mean depths of 221 were 0.90 to 1.38 times Manning's. The other four are 9 m wide at 3°, on a sub-grid, and are 1.45 to 1.62. Their terrain narrows to one cell for several cells on end, which is no neck, and they stand up to 2.9 times too deep before it. One more has a single place at 1.9. A slanting bridge of two to four cells passes as little as half of its true flow, since its cells leave a narrower opening. Finer cells are the remedy for both.

**Tests.** `TestANarrowSlantingChannelHasNoGaps` and `TestOnlyAChannelThatMovesAsideHasANeck`.
