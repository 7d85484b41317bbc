# A scenario borrowed the baseline's error of the cells

A tester, which was a model, found it. A creek that a scenario's `terrain` cuts added 68,100 ± 940 a year, and 84,900 on cells a third of the size.

**Cause.** Only the baseline was solved on split cells. Return periods and maps had no error of the cells at all.

**Fix.** Each scenario whose floods differ is solved on split cells, with its own levees, and each is priced with its own buildings. The creek now adds 68,100 ± 50,900. In twelve smaller creeks, the stated error was 1.2 to 4.2 times what cells a third of the size did. Return periods and maps take theirs from the same floods.

**Cost.** The time of 36 floods for each such scenario, and of 3 more for the baseline, or 4 in full mode.

**Tests.** `TestTheErrorOfTheCellsIsMeasuredOnAScenariosOwnTerrain` and `TestEveryStatedErrorHoldsTheTruth`.
