# A scenario borrowed too small an error of its sub-grid

A tester, which was a model, found it in attacking [the list of errors](../flood-errors.md). A higher sea gave 14,761 ± 920 for 17,076.

**Cause.** A scenario on the baseline's terrain took the baseline's share.

**Fix.** Each scenario measures its own, which costs it four floods on the finest cells.

**Test.** `TestTheErrorOfASubgridTakesInANarrowOpening`.
