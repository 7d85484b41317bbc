# What floods can share

Most times here are from four cores of a busy machine, where one run can be a third off. Kernels were compared by turns in one process.

## The hours before a breach

A year's floods take the same steps until a breach opens, and so do a flood with rain and its twin without. A reach's strength is known only once the flood in which it holds has ended.
So that flood leaves up to 32 snapshots, and keeps those after which a load rose. A snapshot has only the wet blocks, and no faces, since the next survey makes those anew. Together they get 64 MiB, so a flood with millions of wet cells shares little.

| Median share of the time, each on top of the last, with the same bits | Small town, 9 runs | Large town, 3 runs |
|---|---|---|
| Snapshots (09cedf3d) | 0.89 (0.69 to 1.10) | 0.83 (0.76 to 0.84) |
| No calls for max and min, and no walks over dry cells (6b70257c) | 0.82 (0.54 to 1.19) | 0.68 (0.55 to 0.75) |

Commit 5b3ab158 has the code before both.

## The step

The step itself is no faster. A block's faces take about 120 instructions and its water 42. These trials were never committed.

| Trial | Share of the time at Muncie | On the large town |
|---|---|---|
| No width where there is no sub-grid | 0.95 | 0.99 |
| That, with faces and water in one loop | 1.17 | 1.18 |
| The same, with the water six blocks behind | 1.09 | 0.90 |
| Bands in spite of breaches | | 1.03, and 0.97 on split cells |

**Muncie is still slower than in 0.5.0:** 65, 55 and 54 CPU-seconds, against 42, 38 and 40 by turns. It takes 10% more steps. Storing the depth before each step, and looking for ripples, are about 6% more in the profile.
The rest is not explained. In two profiles the small floods were no slower, and a long one with the levee topped took 1.2 to 1.6 times as long, so look there first.

## Before the years

Full mode solved two ladders beside its references, and each scenario had its own. The likeliest references now are the ladder, and scenarios that differ only in fragility share them. Commit 6b70257c has the older jobs.

| CPU-seconds before the years, one run each | Small town | Large town |
|---|---|---|
| Release 0.5.0, with 10 years | | 877 |
| With weighted years and calm ripples | 10.4 | 153 |
| Now | 7.4 | 119 |

The check of the cells' size chose its floods by their losses, so it waited for the ladder, and a new value for a building could solve it again. It now takes three fixed periods, and starts at once.
It states 18% at Muncie where it stated 19%, and 63% on a valley where it stated 58%. Its shards are still eight floods long, and a study does not end before they do.

**Scenarios do not share their years' floods.** That would take about a third off the small town. One job for several scenarios would compute the baseline again for each new one, and show all to whoever may see one.
Sums for levees that hold would double a job's largest output. Floods that are kept as files have neither fault, and are the way to do it.

**Fast mode is no faster.** `bigriver` on 490² cells took 81 CPU-seconds, against 78 for 0.5.0. A coarse ladder that random fine floods correct has no bias in the average, but gives no unbiased loss for a return period.
Starting from a smaller flood, or ending early, leans on the limit for having settled. So none was built.
