# The loss moves with the size of the cells

**Found** by [the work on weirs and steps](../flood-weirs-and-steps.md). Splitting each of Muncie's cells into four moved its loss by 7%, though the ground is the same.

**Cause.** Part was [slanting levees that leaked](slanting-sloped-levee.md), and mending those left 3.7%. That is the ordinary error of any grid: Muncie's channel is one or two cells wide, so its steps and corners are not resolved. The losses converge as the cells shrink. These are in $ million, with central curves.

| Cells | 3-year | 10-year | 30-year | 200-year |
|---|---|---|---|---|
| 80 ft | 0.970 | 11.36 | 20.76 | 35.25 |
| 40 ft | 0.817 | 10.89 | 20.50 | 34.99 |
| 26.7 ft | 0.814 | 10.83 | 20.46 | 34.95 |
| 20 ft | 0.815 | 10.78 | 20.45 | 34.94 |
| 13.3 ft | 0.817 | 10.75 | 20.44 | 34.93 |
| 10 ft | 0.819 | 10.77 | 20.44 | 34.93 |

No grid is free of that, so each study states it. But the first `cell_size_error` only eased the friction on the same cells, and did not see what a channel's corners cost.
The tester of that change found a winding river, two or three cells wide, whose study stated 3.3% while its loss fell by 29% on cells a third of the size.

**Fix.** The study solves three floods on cells that are really cut into four. Each stands for a third of the average loss, so they lie where the damage is.
Behind a levee a flood does the same damage on any cells, and only the chance of topping moves. So the study also finds which of its own floods holds as much water as the split one, and takes the larger of the two changes.
The table shows an error that halves with the cells or faster, so that factor is applied twice. The winding river now states 42%, and Muncie 20%.

The rule was chosen on 25 made-up towns, with straight and winding rivers, levees and noise. It was then tried on 24 others with a loss, each against the same study on cells a third of the size, which moved the loss by up to 36%.
The stated error covered that in 22, and fell short by 0.2 and 1.1 points in the others. The old one covered it in 5, and gave no figure in 5. Of the first towns, one that was noisy moved by 8.5% where about 6% was stated.

The town of `flood init --basin` states 69%, and that is no false alarm: its channel is one or two cells wide. Over 100 years it loses $65,157 a year, $41,940 on cells of half the size, and $38,578 on a third.

**Still so.** It is an estimate, and no bound. A study with a sub-grid or over 1.5 million cells states none and says so, since three split floods would take longer than all its others, or over 1 GiB.
Breaches stay shut in those floods. The split cells also showed [a flood that never ended](flood-never-ends.md).

**Cost.** The time of 24 floods in place of 4, where fast mode has about 90, and four times one flood's memory.

**Test.** `TestTheErrorOfTheCellsIsMeasuredOnAWindingRiver`, `TestTheLossConvergesOnSmallerCellsWithinTheErrorThatTheStudyGives`, and `scenarios/loss-moves-with-the-cells.py`.
