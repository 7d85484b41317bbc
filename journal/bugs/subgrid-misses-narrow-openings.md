# Subgrid misses narrow openings

**Found by** a reviewer, a model, in reading [an earlier record](thin-water-on-large-cells.md).

**How it showed.** With `hydraulics.subgrid`, a narrow opening could pass from a fifth to nine times its flow on the terrain's own cells.

**Cause.** A large cell has one level, so it cannot hold the drop across an opening inside it. An opening that fell on a face had the friction of that face's whole length.

**A first attempt failed,** on 18 dikes with a gap of one cell and no sill, in sub-grids of 2, 3, 4 and 6.

| The sub-grid | Passes this much of the true flow | Of 72, off by over 30% |
|---|---|---|
| As it was | 0.66 to 1.88 | 18 |
| With its cells parted at each gap, as at a crest | 0.67 to 1.62 | 11 |
| The same, with friction over only the gap's length | 0.78 to 1.67 | 11 |

Both left the worst nearly as bad. The second attempt met the same figures, and found a leak: two cells that touch at a corner pass their water by way of a third, and that way could lead through the opening a second time.

**Fix.** The layout finds each opening on the terrain's own cells (`hydro/narrows.go`), parts the large cells at its throat, and gives the faces that cross it the friction of the whole opening (`subgrid/openings.go`). The solver's step is as it was. Each of these was needed too:

| Rule | Without it |
|---|---|
| A corner's water takes no way through an opening. | Gaps passed up to 1.53 times their flow. |
| Narrows may turn a corner. | A low gap in a diagonal dike passed 3.3 times its flow. |
| A cell that the parting leaves small has short faces. | It was a second throat, and one gap passed 0.48. |
| A block keeps the larger side of an opening. | 14 of 20,000 gaps were closed altogether, and now none are. |
| Water grows shallower along an opening. | A long gap passed 1.31. |
| A low bank in a hollow is a bar in a river, and a gap of over half a cell is left alone. | On Muncie's fine terrain, cells of 8 missed its depths by up to 0.34 m, where they had by 0.11. |

These gaps were drawn after the last rule was written. Each kind has 18 dikes at any angle, in sub-grids of 2, 3, 4 and 6.

| The gap | Passed this much of its flow | Passes |
|---|---|---|
| One cell wide | 0.21 to 1.85 | 0.87 to 1.08 |
| Two cells wide | 0.79 to 1.21 | 0.90 to 1.06 |
| Three cells wide | 0.90 to 1.06 | 0.93 to 1.06 |
| In a dike of three cells | 0.85 to 2.33 | 0.81 to 1.03 |
| With a sill of 0.3 m | 0.76 to 8.82 | 0.75 to 1.11 |
| Under only 0.8 m of water | 0.78 to 3.71 | 0.74 to 1.35 |

Of those 432, 98 were off by over 30%, and one is. Earlier draws had up to 6, all in shallow water, and the worst passed 1.46.

A test's town behind an underpass lost 25 to 45% too much on cells of 4, and is now within 4%.

**Since changed.** [The throat now passes no more than a weir](gap-without-a-sill-passes-too-much.md), on any cells. That replaced the rule of water that grows shallower, and a test that the water widens replaced the rule of half a cell. Another 432 new gaps then passed 0.74 to 1.13, and Muncie's depths were as before either fix.

**Cost.** Laying out the cells takes about twice as long.

**What is left** is among [a figure's errors](../flood-errors.md), with thin water. The study prices four floods at the buildings, on the sub-grid and on the finest cells, and doubles their difference.

**Tests.** `TestANarrowOpeningPassesTheSameInAnySubgrid`, `TestOpeningsOfManyShapesPassTheSameInAnySubgrid`, `TestNoSubgridClosesAnOpening` and `TestTheErrorOfASubgridTakesInANarrowOpening`.
