# Facts that a study must state

## The problem

Each of these gave a wrong loss from sound files, with no warning, because the program guessed a fact that no file holds.

| The guess | What it did |
|---|---|
| A contents curve is a percentage of the contents' value | The shipped curves for houses are of the structure's. Real houses of the National Structure Inventory lost 18% too little. |
| No flood below the first map does damage | Muncie's 100- and 500-year maps gave $625,061 ± 758, where five maps give $1,982,181. |
| The roughness is 0.035 | That took 39% off Muncie's loss, which is twice its stated error. |
| The terrain is sound | [A smoothed one](bugs/smoothed-or-misnamed-terrain.md) gave ten times the loss. |
| Levels and land have one datum, unless both files name theirs | Most files name none, so a tide gauge's own datum passed for the land's. |
| A steady flood has ended once it rises slowly | [A polder behind a narrow pipe](bugs/trickle-fills-a-polder-unseen.md) stayed dry. |

Muncie hid the first: its inventory sets `val_cont` to `val_struct` for all but 16 houses, so its losses from HEC-RAS's levels move by at most 0.3%.
All 3,466 values of the shipped curves equal those of their source, which a test checks. The eight for houses are the only ones of the structure's value.

## The options

| Option | Against it |
|---|---|
| A better default | No roughness suits both a canal and a wood, and no period of first damage both a levee and a meadow. |
| Inferring the fact | A contents curve that ends near 40% looks like one of the structure's value, but the shipped ones for houses end at 26 to 61%, and that for schools at 63%. |
| A warning | The pool still seals the wrong figure. |
| **A refusal that shows the line to add** | Every earlier study needs a few lines. |

Only the last was built. The loader goes on past a missing fact with a stand-in, so that one refusal lists them all. A fact is asked for only where it can change a loss: a grid may cover every cell, a first map may be dry, and a building's two values may be equal.

## The choices within it

- **A survey says which points are in the channel and on crests.** Finding that from the terrain would be another guess, and among hundreds of buildings' grounds some would pass by chance.
- **The stated period is a dry map.** The kernel then needs no new rule, and the loss below the first map follows the same line as between any two. With damage from 2.5 years, Muncie's two maps give $3.37 million, and its solved floods $3.38 million. So close a match is luck, since four fifths of the first rest on that line.
- **A scenario's maps state their own period.** That replaced a rule which compared their first period with the baseline's.
- **A `val_cont` of 0 means no contents**, whatever the curve is of. Three of Muncie's houses have that.
- **Two keys name the datums**, so that the analyst looks up each. One key for both would be copied from the terrain.
- **`unchecked = true` waives the check and the datums**, since many places have no gauge or survey. The shipped studies use it: Muncie's crests are assumed, and its roughness was fitted to the only levels that there are.
- **A survey needs five cells of the channel and five of crests.** One of each was at first enough. But a smoothed Muncie lies too far from only 86 of its 179 crests and 28 of its 60 beds, so 28% of such surveys passed it. About one in 600 random surveys of ten points does.
- **It needs a point on every listed tile.** Tiles are also compared along their joins, but two banks meet at the water, where a height near 0 is the same in every unit.
- **Maps of levels check their terrain by the buildings' own grounds**, since they read it only at the buildings, where smoothing does little. They at first had no check, and their headline did not say so.
- **A refusal offers no basis for all curves if some are of the type `RES1`.** It at first showed `contents_percent_of = "contents"` for the curves that 0.7.0 wrote, and whoever typed that kept the wrong loss.

## Errors with one owner

A levee's card said that smaller cells could move its saving by $16,800, while `errors.cells` was $628,000. The card had read a second field, which held only the walls' part. That field is gone, and one function now words the `errors` of the headline, the cards and the terminal.

Terrains of over 1.5 million cells had no error of the cells, since their halved floods had a pilot's memory. They now have a shard's, which holds four times as many. Beyond that, each total says that it lacks this part.
