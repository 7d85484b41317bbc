# Subgrid misses narrow openings

This bug is partly open: the loss states its error, but the flow is not mended.

**Found by** a reviewer, a model, in reading [an earlier record](bug-thin-water-on-large-cells.md).

**How it showed.** With `hydraulics.subgrid`, a narrow opening can pass up to 1.8 times its true flow, and thin water is missed.

**Cause.** A large cell cannot show an opening that lies inside it.

**Fix.** The solver is as it was, but what it does to the loss is one of [a figure's errors](flood-errors.md). The study prices four floods at the buildings, on the sub-grid and on the finest cells, and doubles their difference. Behind eight gaps in a dike the loss was 1 to 18% off. The four floods alone missed the two smallest of those, so the pilots' error is the least that is stated.

**Cost.** Four more floods on the finest cells for each scenario, where the pilots solve three for each terrain. A terrain that is too large for any pilot still says that its error is not known.

**Test.** `TestTheErrorOfASubgridTakesInANarrowOpening`. `TestKnownBug_subgrid_misses_narrow_openings`, in `models/flood/hydro`, is expected to fail.
