# A study's first answers

## The forecast

`estimate` solved whole floods, and took minutes on a large terrain; commit 6a1b5642 has that. A flood's first seconds cannot tell its cost, since little is wet then.
So it now solves whole floods on a sub-grid, and multiplies their time by the ratios of the steps and of the wet blocks. If even those are slow, it takes cells three times as large. It answers in 8 s for 147,456 cells. Reading and outlining 21 million took 8 s too.

The first forecast was up to five times too high on the large town. Reading the site took as long as so quick a flood, so a job that takes next to no step is now timed and subtracted.
Seven floods on three terrains were then 1.2 to 3.4 times too high, with a `subgridCost` of 1.3. It is now 2.3, which makes that 0.7 to 1.9. No other terrain has tested it.

## The loss so far, and the time left

The loss is the study's own estimate, over a job's first shards. Cutting the years into several jobs would also give one, but would change what scripts read, and add waits.
The time left counts floods, also those of jobs that are not written yet. In a local run of 209 s it said 208 s near the start, and was at worst over half too high.
On a pool of three busy agents it was several times too high until the first years were accepted.

## A draft

| | CPU-seconds | The whole study's | Its loss | The whole study's |
|---|---|---|---|---|
| Muncie | 2 | 54 | $3.55 million | $3.36 million |
| `bigriver` on 490² cells | 10 | 81 | $255 million | $249 million |
| The small town | 18 | 216 | $83,000 ± 34,000 | $98,000 |

## An early refusal

Only years show whether too many floods are unsettled. Provisional outputs could show it for nothing, but one wrong machine could then stop a study. So there are trial jobs, and only if a reference has not settled.
A study that is just over a limit still learns that at its end.

## What a draft leaves out

A draft solves 7 floods in fast mode, and at most 128 years in full mode. It cannot be exported. Its jobs go in `draft/` within the results folder, so it replaces nothing.
