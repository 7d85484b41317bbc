# Smaller cells turn a verdict round

This bug is open, and no fix has been tried. A tester, which was a model, found it. A scenario's `terrain` is said to add 10,200 a year, and saves 7,300 on cells of half the size.

**Cause.** A difference takes the baseline's share as its error of the cells, as if both terrains moved alike. The verdict now counts that error, which is still too small.

**A fix to try.** Solve the split floods on each scenario's own terrain too.

**Test.** `scenarios/known-bug-smaller-cells-turn-a-verdict-round.py` is expected to fail.
