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

In fast mode each end also moves out by the ladder's error, which every refit shares. Without that, the range of a creek's difference fell short in every seed, by 0.4% of its width.

Two rules for the error of the cells were chosen on these sites. A figure that rests on one flood takes three times what halving does, since twice missed a coast's 25-year loss. And a map allows for a polder that fills between two of the floods, without which a quarter of one site's cells were missed.

Over 200 seeds, every figure then held in at least 90%, but for a coast's 1,000-year map, in 87.5% of its cells. [That has been mended](bugs/rarest-map-passes-its-cell-error.md).

## A lead that was no bug

An inner dike was seen to fail in 3.3% of years, where still water gives 2.9%. That study was not at hand. In a made-up polder, the wave from the outer breach runs 0.28 m up the inner dike. It is 0.28 m with a seventh of the time step, and on cells a quarter of the size. So the load is that of the equations, and still water is the wrong reference.

## The error of the cells in full

A study solves each scenario's 2-, 10-, 50-, 500- and 5,000-year floods again with every cell cut into four. Each stands for the part of the average loss that comes from the floods nearest to it.
It then takes the larger of two changes in that average: by the damage that they do, and by how much rarer or commoner a flood holds their water. Far smaller cells are taken to change it by that factor twice, and a fall counts as much as the rise that would undo it. Floods that move opposite ways do not cancel.

If levees can fail, it solves those floods with the weakest levees too: all together, and alone for each of the four reaches that cost most. The loss through a breach is taken to move as the flood that moves most.
In a difference, what the smaller cells do to both scenarios cancels. A return period's loss and a map take their errors from the floods on either side. The first also takes in how far the years' own losses move if their floods come up to an eighth more or less often.

The cells also change how often a levee fails, which is taken to be by a factor of 1.25 to 2. Where failures may be as common as a return period's flood, its loss takes in that factor. If that could move it more than threefold from end to end, **the study says that it cannot tell** that loss, and gives the two ends. In `results.json` the period then has `leap` in place of `loss`, and keeps its `range`, which may be wider. No `precision` is claimed for it. The exceedance curve and `ept.csv` still show the years as they were simulated.

## Further checks of the model

[The manual](../docs/flood-model.md#checks) has the main checks. These are the others, and the details of some.

| What | Result | Reference |
|---|---|---|
| Muncie's floods | depths at buildings within 7 mm at the 99th percentile; the average loss within 0.1% | half the time step; and the same equations, written plainly in 64 bits |
| 24 made-up valleys, from a canal to a torrent | every depth within 1 cm | those equations, at a third of the step |
| 26 made-up storms, half with rain on steep hills | every peak within 2 cm | a quarter of the step |
| 100 made-up valleys under rain, whose rivers rise within minutes, on their own cells and on a sub-grid | every peak within 5 cm in 198 of the 200, and within 8 cm in all | a third of the step |
| Water that is lost to rounding | under a millionth at Muncie, and under 0.00001 in the storms | none |
| Flow over a scenario's wall, at four angles, free and drowned, with a sub-grid and without | within 7% | a broad-crested weir |
| The head over a crest 50 m wide | within 10% | that weir with its friction |
| A breach, on cells of 2 to 50 m; a culvert, on cells of 2 and 8 m | within 1%; within 4% | their equations |
| Muncie's terrain split into cells of 80, 40, 20 and 10 ft | a 10-year loss of $11.36, $10.89, $10.78 and $10.77 million, with central curves and all contents priced on `val_cont`, by an earlier version of the solver | convergence |
| A front on a flat plain | RMSE 0.041 m; the front at 3,675 m | analytic; 3,600 m |
| Tide, surge, and surge with inflow and rain, at Charleston | peaks within 0.011 m at the gauges; areas within 0.3% | SFINCS 2.3.0, without advection |
| 10-, 100- and 1,000-year sea levels at the Battery | 1.803, 2.659 and 4.197 m | pyextremes: 1.803, 2.671 and 4.252 m |
| Average annual damage, without and with uncertainty | 20.52 and 20.96 | HEC-FDA 1.4.3: 20.74 and 21.09 |
| Fast mode's 95% interval of the average loss, over 600 seeds at Muncie | holds the truth in 95.3% of seeds | 95% |
| Fast mode's intervals of the average and seven return periods, over 200 seeds on eight sites whose floods are formulas, with levees and drawn factors, and 1,000 to 10,000 years | each holds in at least 91% | 95% |
| Full mode's intervals of the average, three return periods and a difference, over 400 seeds on ten sites whose floods are formulas, with 200 years, 1,000, or a `precision` | hold in 98% together, and each in at least 93% | 95% |
| The same over 200 seeds of 256 years, on an estuary with a levee whose floods are solved | hold in 96.5 to 100% | 95% |
| The same on five more solved sites, to which nothing was tuned, with 256 years or a `precision` | each holds in at least 90% | 95% |

These commands repeat the longer ones:

```sh
go test -tags long ./models/flood -v -run 'TheErrorOf(TheCells|TheLadder|ASubgrid|AWall)' -more-sites 5
go test -tags long ./models/flood -v -run Honest -muncie-years 10000 -seeds 600
go test -tags long ./models/flood -v -run Honest -drawn-seeds 200 -timeout 1h
go test -tags long ./models/flood -v -run WeightedYearsHold
go test ./models/flood -v -run FloodsAreSolved -solved-seeds 200 -timeout 3h
```
