# Smaller cells turned a verdict round

A tester, which was a model, found it. A scenario's `terrain` was said to add 10,200 a year, and saved 7,300 on cells of half the size.

**Cause.** A difference took the baseline's share as its error of the cells, as if both terrains moved alike.

**Fix.** [Each scenario measures its own](scenario-borrows-the-baselines-cell-error.md), and a difference has what does not cancel, flood by flood. That study now says that there is no clear difference. Adding the two errors would have hidden every small change on a coarse terrain.

**Test.** `TestTheErrorOfTheCellsIsMeasuredOnAScenariosOwnTerrain`.
