# A swift river passes a bridge too easily

**Found by** a tester, a model, in trying [the limit on speed](../flood-speeding-up.md) on sloping channels. The earlier trials had level land before each gap.

**How it shows.** A bridge narrows a straight channel of 40 m, on cells of 5 m. Without it the river is 1.5 m deep. The table divides its flow by the critical flow of the head before it. Release 0.7.0 had only friction at any bridge.

| Slope | Froude number | A quarter is open | Half | Three quarters |
|---|---|---|---|---|
| 0.1% | 0.31 | 1.03 | 0.97 | 0.69 |
| 0.2% | 0.44 | 1.04 | **1.19** | 0.90 |
| 0.4% | 0.62 | 1.04 | **1.31** | 1.11 |
| 0.8% | 0.87 | 1.06 | **1.74** | **1.24** |
| 1.6% | 1.23 | 1.13 | **1.85** | **1.24** |

So the head before the half-open bridge is 0.2, 0.4, 1.0 and 1.4 m too low. With `subgrid = 2` that bridge is within 1.08, but for the steepest.

**Cause.** Water counts as having paid for three times the square of its speed, so that it rounds the corners of its cells for nothing. In swift water that spare head is enough to pass a mild narrowing.

**Tried.** Counting half of what was paid toward the critical flow gave 1.02, 1.05, 1.46 and 1.78. But slanting channels with no bridge then stood up to 2.4 times as deep as Manning's formula says.

The other trials took the spare head away only in a throat. That is where a swift stream's whole section is narrower than it was for at least 60 m upstream. The water there brings the speed that it had in the wider stream. Each whole survey found the sections from the flow. The figures are for half-open bridges, at slopes of 0.2% to 1.6% and slants of 0° to 45°, which pass 1.00 to 1.71 today.

| Trial | Those bridges | Why it was left |
|---|---|---|
| 1. Each cell finds its own section, along an axis | 0.91 to 1.09 | A channel with no bridge rocked by 1 cm. |
| 2. One section serves a line of cells, and its width is weighted by flow | 0.91 to 1.08 | Sharp gaps passed as little as 0.75, since their water paid again at each face. |
| 3. As 2, but water that is already in a throat is excused | 0.94 to 1.30 | The funnel before a bridge counts as a throat too. |
| 4. As 2, but part of the gain in the funnel counts as paid, and a sub-grid's section is as wide as its water | 0.92 to 1.07 | The gaps were right again, but 7 of 52 steady floods never settled. The jet below a bridge flickers in and out of being a throat. |
| 5. As 4, with widths weighted by depth | 0.87 to 1.39 | A line along an axis misses a slanting bridge. |
| 6. As 5, in eight directions | 0.95 to 1.06 | A bore's peak moved by 3.9 m with the step, and a channel with no bridge never settled. |
| 7. As 4, but throats change slowly, and more slowly still late in a steady flood | 0.92 to 1.07 | See below. |

I first took the rocking for a matter of smoothing. Smoothing enough to end it made the limit come many minutes late.

The last trial was adjusted on 60 random bridges, and then run on 100 others. Their channels were 25 to 60 m wide and 40% to 75% open, at slants up to 40° and slopes of 0.4% to 1.4%. A quarter had `subgrid = 2`.

| | Today | Trial 7 |
|---|---|---|
| Bridges that pass over 1.15 times their critical flow | 80 | 3, all slanting and on a sub-grid |
| The least and the most that one passes | over 0.85, and 2.32 | 0.84 and 1.22 |
| Floods that have not settled after 30,000 s | 0 | 4 |
| Muncie's levels against HEC-RAS at three flows, RMSE in feet | 0.52, 0.78, 1.04 | 0.59, 0.74, 0.96 |

Before that adjustment, Muncie's average loss was 0.13% from that at half the step, and 0.16% from the oracle's. Its test allows 0.1%, and was not run again. So the trial would trade this bug for refused studies and for answers that depend on the step. Its code is in the commit "Try taking the spare head from water in a throat", which the next one undoes. Charleston, sloping banks, piers and the cost in time were not measured.

**Left to try.** Trial 7's limit is about right, and what fails is finding the throats from a flow that they change. Find them once from the terrain instead, as the shortest line from bank to bank at each of a few levels, and on the finer cells of a sub-grid. Such throats cannot flicker.

**Test.** `TestKnownBug_swift_river_passes_a_bridge_too_easily`.
