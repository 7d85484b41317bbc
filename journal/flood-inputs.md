# Checking a study's inputs

## The problem

A study gave a confident loss whatever its files held. On Muncie, one `ground_ft` of 0 doubled the loss, markers in 5% of the rows moved it by
−100% to +314%, one peak flagged as a dam failure tripled the 100-year flow, and heights in metres on a grid in feet gave $94.5 million for
$2.8 million. The only checks were wide fixed ranges and one median.

A refusal stops an analyst, so each rule needs a reason why sound data cannot break it. A warning was never an option: it leaves the wrong number in the report.

## A building's ground

| Test | On Muncie's 682 sound rows | |
|---|---|---|
| Distance from its own cell | −6.2 to +7.3 ft | A limit loose enough for that misses real faults. |
| **Distance beyond the range of the 3 × 3 cells around it** | −0.2 to +0.5 ft | A building on a bank lies between the cells on either side. |

The limit is 3 m, since inventories take their ground from a coarser national terrain. On a coast a 0 is within 3 m of everything, so
an exact 0 has a limit of its own.

## Patches in the terrain

A limit on the step between neighbours was the first idea. Muncie's largest is 20 ft, but a laser survey of a quarry or a gorge has steps of 50 m.
Two tests are specific enough:

- **A known marker with a cliff on every side.** A sea at 0 and a contour at 999 ft both meet the land gently somewhere.
- **An empty band in the histogram of heights.** A real cliff has ends, where the land takes every height between. A tile in another unit does not.
  High outliers get three times the room, because modellers draw walls and buildings as high ground.

Neither sees a tile in metres on land below about 400 ft, or a whole grid in the wrong unit whose files say nothing. The buildings' grounds catch the second, if they are given.

## Peaks

Leaving out every flagged peak would empty real records: all 20 peaks of the Patuxent's are flagged, and 70 of the Wabash's 116 at Lafayette.
So only codes that make a peak no fair draw (3, 7 and O) leave it out, and the rest are counted in the report. A record that is partly
regulated is refused only if the two parts differ. An unknown code is refused, since it might be a new word for a dam failure.

## Ids

Making ids plain text gave `7.0` other draws than `7`. Saving the sample tables in many ways then showed the cost: a file that pandas had
written gave another loss than the clean one, in silence. Now a column in which every id ends in `.0` draws as whole numbers.

## Projections

| Option | |
|---|---|
| PROJ, through cgo | Users would need it installed, and its results change with its version and grids. |
| A table of the common American codes | FEMA's and HEC-RAS's grids carry parameters and no code, so parameters are needed anyway. |
| **Four projections from parameters, and all EPSG codes as text** | The table is 166 kB. GeoTIFF keys and codes both become Well-Known Text, so there is one parser. |

Only the forward formulas are written. Newton's method gives the inverse, and the same derivatives give the map's scale. Denver's 250
points are within 0.7 mm of PROJ in three systems, which is the rounding of the reference.

## Large grids

A GeoTIFF's blocks are decoded row by row, and a predictor is undone only in rows that hold a building. So even a grid stored as one strip
takes one row of memory. With two maps of 36 million cells, the 250,000 buildings' 30 columns are most of the time and memory.

## Finer rules of reading

A space or an apostrophe may mark thousands, but feet and inches such as `1'6` are refused. The same holds for numbers that a GIS layer stores as text.

A tile's unit of heights is its own `elevation_unit`, or what it or its `.prj` file says. One that says nothing has the study's unit, but is refused if any tile has another.

A terrain is refused if its map scale varies by over 3%. Flood maps in degrees may have longitudes from −180 or from 0, and may cross the date line.

Some EPSG codes, such as 2244, were withdrawn for a wrong parameter, and programs differ on what they mean. Buildings are not projected from or into one: name the successor with the key `crs`. A `.prj` file with ArcInfo's keywords gives UTM or degrees on NAD83, NAD27 or WGS 84, and any other system needs that key too.

If a footprint's centroid lies outside it, as in a courtyard, the building stands in the middle of its largest part. `buildings.geojson` is in WGS 84, or names the grid's system if Tidepool cannot project that.

## The losers' code

Commit 3b59861 has the wide ranges and the median. In 81d4e2f, `7.0` draws differently from `7`. The other losing tests, and the other two ways to project, were never committed.
