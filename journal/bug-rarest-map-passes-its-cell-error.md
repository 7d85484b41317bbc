# The rarest map passes its error of the cells

This bug is open. [The test of coverage](flood-errors.md) found it. On a small coast, cells a third of the size move the 1,000-year map by up to 8.3 cm. Its error is 7.5 cm, which should hold in nine cells of ten, and holds in 14 of 16.

**Cause.** The rarest flood that is solved on smaller cells is the 500-year one.

**Tried.** The error now grows with the map's water. Before, it was 6.5 cm, and held in 12 cells. Growing it with the loss gave 15, but would make it far too wide where damage starts only near the 500-year flood.

**A fix to try.** Solve the 1,000-year flood on smaller cells too.

**Test.** `TestKnownBug_rarest_map_passes_its_cell_error` is expected to fail.
