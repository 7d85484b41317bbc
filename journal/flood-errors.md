# One list of errors, and one test of them

A study stated its error of sampling, and left out biases that were often larger: from [the ladder](bugs/fast-mode-misplaces-a-jump.md), [cut floods](bugs/cut-floods-pass-too-low.md), [a sub-grid](bugs/subgrid-misses-narrow-openings.md) and [a wall's topping](bugs/walls-check-misses-topping.md).

| Option | Against it |
|---|---|
| Tighten each limit | It refuses sound studies, and what is under the limit stays silent. |
| Put the biases in the standard error | More years do not shrink them, so a `precision` would never be reached. |
| Add them as squares | Biases need not be independent. |
| **List them beside each figure, with their plain sum** | The sum is on the high side. |

Only the last was built.

## The test

`TestEveryStatedErrorHoldsTheTruth` runs whole studies of eight small sites: rivers, coasts and rain, with a dike, a breach, drawn floors, factors and roughness, and correlated gauges. Their right values share only the solver and the distributions with a study. They come from 51,200 floods at Halton's points, which the test prices itself. Both modes must hold the same values. Each figure must hold its value without the error of the cells, and with that error its value on cells a third of the size.

Over 200 seeds, every average, difference, return period and map held in at least 90% at the first try. Ranges did not, though an end then counted as held if it fell short by under a twentieth of the true width.

| Range | Held in | Cause | Fix |
|---|---|---|---|
| A difference with a drawn `flow_factor`, in fast mode | 64 to 82% | The rare years draw the factor only 500 times. | Each end moves out by their margin. |
| A nearly dry river's average, with 256 weighted years | 66% | Its top rests on the three rarest years, which shared one factor. | Their own factors gave 77%. The margin under that end's own refit then gave 99%. |

An end must now reach the true one, which comes from 16,000 other records. Some fell short in every seed, by up to 2% of the width. No margin allowed for the study's having only 2,000 records, so each end now lies further out by the 95% margin of its rank.

Two rules for the error of the cells were chosen on these sites. A figure that rests on one flood takes three times what halving does, since twice missed a coast's 25-year loss. And a map allows for a polder that fills between two of the floods, without which a quarter of one site's cells were missed.

Over 200 seeds, every figure then held in at least 90%, but for a coast's 1,000-year map, in 87.5% of its cells. [That has been mended](bugs/rarest-map-passes-its-cell-error.md).

## A lead that was no bug

An inner dike was seen to fail in 3.3% of years, where still water gives 2.9%. That study was not at hand. In a made-up polder, the wave from the outer breach runs 0.28 m up the inner dike. It is 0.28 m with a seventh of the time step, and on cells a quarter of the size. So the load is that of the equations, and still water is the wrong reference.
