# The rarest map passed its error of the cells

[The test of coverage](../flood-errors.md) found it. On a small coast, the 1,000-year map's error held in only 12 cells of 16.

**Cause.** The rarest flood on smaller cells was the 500-year one.

**Fix.** [A rarer one is solved](town-dry-at-500-years-has-no-cell-error.md). Letting the error grow with the map's water was not enough.

**Test.** `TestTheErrorOfTheCellsHoldsInTheRarestMap`.
