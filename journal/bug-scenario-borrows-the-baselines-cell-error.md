# A scenario borrows the baseline's error of the cells

This bug is open, and no fix has been tried. A tester, which was a model, found it. A creek that a scenario's `terrain` cuts adds 68,100 ± 940 a year, and 84,900 on cells a third of the size.

**Cause.** Only the baseline is solved on split cells.

**A fix to try.** Solve the split floods on each scenario's own terrain too.

**Test.** `scenarios/known-bug-scenario-borrows-the-baselines-cell-error.py` is expected to fail.
