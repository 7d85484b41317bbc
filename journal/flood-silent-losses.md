# Studies that were accepted and wrong

## The problem

Ten ordinary studies gave a wrong loss without a word, from 3,400 times too low to 2.7 times too high. Each was a key or a file that is sound by itself, and wrong beside another.
The rule for all was to compute the answer where the files decide it, to ask by a key where they cannot, and otherwise to refuse.

## Each case

| Case | Chosen | Not chosen, and why |
|---|---|---|
| A surge before high water ran 3.06 m as 3.60 m | The kernel keeps tide and surge apart, and takes the least scale at which any hour reaches the level. | A series of `base + slope × size` cannot say that, since the highest hour moves with the size. |
| 12 hours cut off a peak at hour 30 | A duration shorter than the series is refused. | Refusing only if a peak is cut. A lower, longer second wave also fills a polder. |
| Daily rows counted as years | Any column of dates or years is read, and more than a row a year is refused. | Taking each year's highest. Daily means are not peaks, and a year with gaps looks whole. Two rows in a year must pass, as at the Battery. |
| Houses as blocks stayed dry | A patch that drops on every side is a block. A building's own ground, or a key, says whether it is the building. | Always reading its foot. A block between canals is the same shape, and its houses would stand on the canal's bed. |
| 8 mm of runoff cost 14% a year | With rain, a cell is dry up to 0.1 m. | That limit everywhere. It would change sound studies of rivers. Its price is that adding rain can lower the loss of a house in 5 cm of river. |
| The sea's edge reached behind a dike | Refused, if the edge runs through missing data to land that the open sea reaches only over a bank. | Dropping those cells. Many coastal grids have no data at sea, and their shores look just the same. |
| A barrier drained its lagoon | A scenario finds its edges and pools again after all its earthworks, and what was wet stays wet. | Asking by `cut_off`. With `"dry"`, for a polder elsewhere, the lagoon would still be empty. |
| All grounds were 3 ft low | Refused, if three quarters lie to one side and the median passes 0.25 m and a bit. | The median of the distances, as before, which cannot tell a shift from a coarse grid's scatter. |
| A house lost in 10% of years, in a cell that was wet in 1% | Both count a year toward the nearer map, which gives 3.2%. | 10% would map the 100-year plain as the 10-year one. 1% is a quarter of the 3.9% that the average loss implies. |

## Their kinds

Reading every key beside every other found more of the same: fixed inflows that `flow_factor` left alone, pools that `sea_rise` left low, a corner raised by two levees, a ramp longer than its flood,
an outflow that drained the sea, a `buildings.crs` that degrees ignored, a `crs` that was only a label, a column `peak_va` in m³/s, and no check for dams on a coast.

Then a test set each of 110 settings after each other one, on five studies, and asked whether the inputs changed (`go test ./models/flood/study -run NoKey -key-pairs 1`). It found one more, and the worst:
`terrain.blocks` did nothing in a study of maps, which showed that a model with blocks leaves its buildings dry in its maps too. The other idle keys are listed in the test with their reasons. Refusing them would stop sound studies for no gain.

Two properties are tested on random valleys. One study, written in other units, mirrored, transposed, shifted, padded and with its levee as a terrain, gives losses within 0.05% on 12 rivers and 12 coasts.
At first one coast was 0.32% off, since turning a grid changed the number of steps a little, and so a storm's peaks by up to 12 mm. I widened the test's limit for that, which was wrong: it is gone since the solver follows its series at every step. No higher flood stood 5 mm lower.
My own valleys had one. Their sea took a whole edge, so it came in behind the levee, which saved only 1 or 2%. That is the clipped grid's case on a whole grid,
and is now refused too, as is a whole edge that puts an inflow on a hillside or behind a bank.

A first version refused any `flow_factor` that took the 1,000-year flow past the ladder. With the default ladder, 1.34 was enough. That is an ordinary climate scenario, so the ladder now makes room.

## What files say

I assumed that HEC-RAS writes GDAL's unit of a band. Its files have plain items instead, `UNITS=feet` and `TYPE=Water Surface Elevation`, which were not read at all. I saw the types `Elevation` and `Water Surface Elevation`
in real files, and `Depth` is my guess at the third. Before, the first statement of a unit won. Now every statement is kept with its source, and all are compared.
GDAL 3.6 writes no unit for a vertical system of the user's own, so only its datum can be checked.

## Shapefiles

Neither of the two Go libraries that I tried could be had from the module proxy. Points, polygons and dBASE took 200 lines, and share the reader of GeoPackage's geometry. The `.shx` index is not read: a file that was edited in place,
where it would matter, is refused. Muncie's original inventory gives the same inputs as a Shapefile and as a GeoPackage.

Resaving ten sample files in 515 ways, as spreadsheets and editors do, gave no silent misreading.

## A terrain of 100 million cells

Loading one with 100,000 buildings takes 2.2 GB. It took 22 s of processor time, of which 16 s was the search for dams. Keeping each cell's height in that search's heap made it 16 s (three cores, load 80, one run each).
Result grids are computed as they are written and compared, since each would take 1.2 GB and four were written at once. For `flood solve` on that terrain, with a sub-grid of 8, it took the peak from 10.0 to 2.3 GB.

## The losers' code

Each row of the table mends its own case, and none was made for speed. The studies that were wrong still run in 9ee8d5f, and the options that were not chosen are in no commit. The refusal of a large `flow_factor` is in 6e42422, until 35d954e. The slower search for dams went in 004145b, and the whole grids of `flood solve` in 9a2a3a3.
