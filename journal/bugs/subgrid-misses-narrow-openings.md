# Subgrid misses narrow openings

This bug is partly open: the losses and [the maps](subgrid-error-misses-breaches.md) state their errors, but the flow is not mended.

**Found by** a reviewer, a model, in reading [an earlier record](thin-water-on-large-cells.md).

**How it showed.** With `hydraulics.subgrid`, a narrow opening can pass up to 1.8 times its true flow, and thin water is missed.

**Cause.** A large cell cannot show an opening that lies inside it.

**Fix.** The solver is as it was, but what it does to the loss is one of [a figure's errors](../flood-errors.md). The study prices four floods at the buildings, on the sub-grid and on the finest cells, and doubles their difference. Behind eight gaps in a dike the loss was 1 to 18% off. The four floods alone missed the two smallest of those, so the pilots' error is the least that is stated.

**Cost.** Four more floods on the finest cells for each scenario, where the pilots solve three for each terrain. A terrain that is too large for any pilot still says that its error is not known.

**Mending the flow was tried**, on 18 dikes with a gap of one cell and no sill, in sub-grids of 2, 3, 4 and 6.

| The sub-grid | Passes this much of the true flow | Of 72, off by over 30% |
|---|---|---|
| As it is | 0.66 to 1.88 | 18 |
| With its cells parted at each gap, as at a crest | 0.67 to 1.62 | 11 |
| The same, with friction over only the gap's length | 0.78 to 1.67 | 11 |

Both made some gaps worse, and left the worst nearly as bad, so neither was kept.

**It is no limit of every design.** A large cell has one level, so it cannot hold the drop across an opening inside it. But a solver that kept the terrain's own cells around each opening would. That needs cells of several sizes, which this solver lacks, so the bug stays open.

**Test.** `TestTheErrorOfASubgridTakesInANarrowOpening`. `TestKnownBug_subgrid_misses_narrow_openings`, in `models/flood/hydro`, is expected to fail.
