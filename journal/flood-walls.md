# Where does a wall lie, and when can its benefit be believed?

## The problem

A scenario's levee raised every cell that its line touched. A wall half a metre thick became one of 30 m. That filled [narrow channels](bugs/bank-wall-fills-the-channel.md), also
[those with no inflow](bugs/bank-wall-fills-a-stream-with-no-inflow.md), took away [the strip below a slope](bugs/open-wall-spares-houses.md), and left [buildings at joints](bugs/levee-sections-misplace-buildings.md) on the wrong side.
Each fix had added a rule: to tell dams from banks, outlines from rings, and to lengthen culverts. They refused 47 of 60 walls 30 ft from Muncie's channel, and still missed cases.

## The design

A face has a weir if the way between its two cells' centres crosses the line, as in SFINCS. The solver already had crests, so it needed only a sill that is higher than both beds, which it reads once for each block.
Flow over such a wall is 0.94 to 1.01 of a broad-crested weir's, at four angles, free and drowned, with a sub-grid and without.

That alone was not enough. Each of these has a test that fails without it.

| Case | With faces alone | What mends it |
|---|---|---|
| A wall slants past the centres of a channel one cell wide | a weir across the river: up to 0.54 m on the other bank, for none | The point that stands for each such cell moves to where the water passes. Any choice of points is tight. |
| A house stands between a wall and a hill, and the cell's centre is before the wall | it takes the hillside's water: none, for 0.57 m | It takes the cell whose water comes to it at the lowest level, along the strip or over the wall. |
| A line passes through centres | the side that those cells join depends on where north is | They join the lower side. |
| A sea wall lies in the sea's own cells, seaward of their centres | the sea starts behind it | Those cells' points move to the edge. |
| Two banks' walls are listed in one table | the joins between near points are now walls, and dam the river | Rows that run side by side are not joined. |

Cells that are listed by their centres are still raised whole. That is what the table says, it is exact on cells of any size, and Muncie's example keeps its answer.

**Weighed, and not built.** A wall could follow the cells' corners by the cheapest path, which keeps it off a channel too. But two walls that meet would have to agree on a corner, or leak.
Cutting each cell in two would be exact, and would need a second body of water in every loop of the solver.

## The check

A wall still moves by up to a cell. So the study solves three floods again on cells of half the size, and gives no difference if that comes out otherwise.

I drew 200 towns of 16 × 10 cells of 30 m, each with one wall: straight, a ring, or along the bank and up to a hill. Each was solved in 11 floods on whole cells, halves and fifths.
Walls stood up to 10 m out in the river. In a second 200 they could stand anywhere, and many crossed it.

| Floods on halved cells | Cannot tell, of 200 | Of the 200 anywhere |
|---|---|---|
| 3 | 13 | 41 |
| 4 | 14 | 43 |
| 6 | 13 | 41 |
| all 11 | 13 | 41 |

So three are enough. The same walls were the worst of those that passed, whatever the number.

**Halving alone missed three kinds of error,** since both sizes made the same one. So the halved cells take the other reading of whatever is in doubt.

- A gap of 3 m is closed on cells of 30 m and of 15 m, and a polder fills through it. Each open end now stops short by half a small cell.
- With `raise`, a line that clips a channel's cell stays on the bank. On fifths it dips into the channel, and leaves a hole. My first check kept one crest for both sizes, and passed six walls that were wrong by 0.14 to 0.53 of the town's loss.
  The halved cells now take the ground right under the line, except on a bank that is itself a crest.
- A wall that enters a channel of one cell by under a quarter is on the bank at both sizes. Two rings did so, and were wrong by 0.08 and 0.10 of the loss. On halved cells a tenth of such a channel now counts as half.
  That took the walls that the study cannot tell from 13 to 17 of the 200.

**What counts as agreeing.** A share of the town's loss would pass any error in a hamlet's wall beside a city. A share of the benefit alone would fail each wall that saves on one bank what it adds on the other.
So the tolerance is a fifth of the change, and 4% of the loss of the buildings that it touches. That still passed a hamlet behind a gap, where the wall also raised the river at a city by a little.
Buildings whose own outcome is reversed are now counted apart, which caught it and failed no further wall of the 400.

A small change can pass and still have the wrong sign. So twice the difference between the two sizes is given as its error, and the report says "saves" only beyond that.

## What each part gains

`go test -tags long ./models/flood -run FifthOf -towns 200 -timeout 1h` runs whole studies of those towns. A benefit is *wrong* if it differs from that on cells a fifth of the size by over a quarter, plus a twentieth of the town's loss.

| Of 200 walls | Refused | Cannot tell | Stated, and wrong | Worst that is stated, as a share of the loss |
|---|---|---|---|---|
| 0.5.0 | 27, and 7 for other causes | | 38 | 0.61 |
| On faces | 0 | | 8 | |
| On faces, and checked | 0 | 19 | 0 | 0.064 |

The median error fell from 0.044 of the loss to 0.009. The rules were tuned on those same towns. Of 79 fresh ones, none was stated wrongly, and the study could not tell for 9. So about one wall in ten is withheld, and over half of those were right.

The first run of that test also failed a town whose floods agreed on all three sizes. Its polder fills at the 30-year flood, and the test's ladder of 18 floods put that jump in two places. Such towns now get the usual ladder.

At Muncie I drew 12 lines and rings round buildings picked at random. The study could not tell for two. One of them saves $72,000 a year on whole cells, and nothing on halves.

**Cost.** A site without walls has the same figures. Muncie's whole study took 65.5 CPU-seconds before and 66.4 after, on a quiet machine, in five runs each that spanned 63.8 to 69.9.
The check adds 20 floods on whole cells, and up to 6 on halves that each cost about 8.

**What it cannot see.** Three floods can miss a change in how often a wall is topped, so [that is found apart](bugs/walls-check-misses-topping.md). And it cuts the ground that it has, so it cannot say what a finer survey would find.

## The wall and its check in full

A levee that a scenario draws is a thin wall. It lies on the faces between the cells whose centres its line parts, and water crosses it as it does any crest. It takes no room from a river.
In a channel that is one cell wide, it blocks the water only if it leaves less than a tenth of that width. A building, an inflow and the end of a culvert or a breach each keep to their own side of the line.
A building between a wall and a hillside has the water that reaches it first: from the wall's open end, or over its top.

The cells move a wall by up to their own size, which may close a gap or open a channel. So a study checks each change in loss that levees take part in:

1. It takes ten floods, from the 1.5-year to the 5,000-year one, and ten more with the weakest levees if any can fail.
2. It solves them again with every cell cut into four, before the change and after it. Each open end of a wall then stops a quarter of a cell short, so that any gap opens, and a wall that takes a tenth of a narrow channel takes half.
3. The two changes may differ by a fifth of the larger, plus 4% of the loss of the buildings that they affect, plus a thousandth of the whole loss. Buildings whose own loss comes out quite differently may hold a fifth of the large changes at most.

If they differ by more, **the study says that it cannot tell**, and gives no difference for that scenario or its buildings. `results.json` has the comparison under `wall_check`.
Otherwise it also finds, on both sizes of cell, the first flood that tops the wall. The change's error `walls` is twice what the smaller cells do to it, by those floods and by that flood's chance.
The check doubles or trebles the floods of a scenario in fast mode. On a terrain of over about 1.5 million cells, it solves the smaller cells on a sub-grid.
