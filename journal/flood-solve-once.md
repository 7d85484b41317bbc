# Solving a flood once, and pricing it many times

## The problem

Every job that solved a flood had the buildings' places in its input, and full mode's years had their values too. So deleting one building solved every flood again, and in full mode a scenario that only raised floors cost as much as the baseline.

## What is kept

A flood is kept as runs of wet cells, each with its level guessed from three neighbours. A depth is as rough as the ground, and a level is smooth. The formats were compared in commit 9a120605, whose copy of this page has the table: at Muncie the 100-year flood takes 1.6 kB, where the maps' codes under Zstandard take 4.7 kB.

Levels are rounded to 1/1024 m, but a wet cell is never rounded dry, since a loss can leap there. That moved Muncie's average loss by 0.005%, and by 0.015% on a sub-grid of 3.

## Who reads it

Full mode's years are too many for the analyst's machine, so a second job prices them. The study reads the few dozen other floods itself.

| They could be | Why, or why not |
|---|---|
| Priced by a second job each | It doubles the jobs, and adds a round to each check. |
| Rows of a `concat` output | No runner and no export would change. But its 64 MiB must hold the worst case, so a terrain of 9 million cells would need a job, and a copy of the terrain, for each flood. |
| **Files** | The export must carry them, or a sample could not be checked without solving all. It fetches them from the pool, so it needs nothing of the results folder but `results.json`. |

## Whose floods they are

Commit 9a120605 let any study of an analyst take another's job, which it found by a label, and kept a store for the whole machine. Deleting the first study then broke the export of the second. A second owner for a job would need a new rule in the ledger.

Now floods belong to a results folder, and on a pool to its set. The pool already finds an earlier run's job by its place and contract, so nothing was added there. The price is that a copy of a study solves its floods again on a pool. Locally it keeps them, if the results folder is copied too.

## What the buildings still decide

A site's bytes have no plots, so no job can put a building in a flood's contract by mistake. But buildings decide whether some floods are needed.

- **A levee's check** chose three floods by their losses. It now has ten fixed ones. Its search for the first flood that tops the levee still follows the costliest topping, since a search by the water alone would follow an empty field and miss the town. That choice is among a fixed lattice, so it changes only if the costliest topping does.
- **The calm days** are solved once a building is damaged every year.
- **Among more than four reaches,** the four costliest are compared alone. Up to four are all compared.
- **A precision** may need more years. Its rounds are cut wherever one could have ended, so only the new years are solved.

## What it gains

These are single runs on five cores of a busy machine. The second run has one building less, and at Muncie another value and other floors too. It solves no flood.

| Study | First run | Second | Share |
|---|---|---|---|
| Muncie with a levee and a buy-out, in CPU-seconds | 240 | 7.8 | 3.3% |
| The small town in full mode with 400 years, in CPU-seconds | 171 | 1.6 | 0.9% |
| That Muncie on a pool of four agents, in seconds of waiting | 275 and 266 | 16 and 13 | |

The second run gives the very `results.json` of a fresh one, which `TestOtherBuildingsSolveNoFloodAgain` checks in both modes.

## What is worse

A full check of an export in full mode solves each year twice: once for the job that keeps the floods, and once to make those files again for the job that prices them.
