# One lowland tile in metres gave 14 times the loss

**Found by** the project's own earlier work, and a tester wrote its script.

**How it showed.** Muncie, lowered by 900 ft and with one tile in metres, passed every check.

**Cause.** The only check looked for an empty band of heights, which low land does not leave.

**Fix.** A tile's edge is a straight step, across which the heights keep the ratio 0.3048 while they vary. A ratio alone would refuse a quay, so the unit must explain the step twice as well as a step of one height does.

| Terrain | Refused, of 200 random tiles with a quarter of each side |
|---|---|
| Muncie with 80 ft cells, lowered by 650 to 930 ft | 191 to 197 |
| The same with 40 ft cells | 200 |
| Charleston with 200 m cells, as it is | 71 |
| The same, raised by 5 and by 20 m | 163 and 180 |

The old check found none of them. Nothing sound was refused among 4,400 shifts of each of those terrains, or 72 made-up lowlands of 4 million cells, most of them with 1,000 blocks.

**Edges that slant.** A tile from another system has those, and one such gave Muncie 16 times its loss. A seam may now move aside by a cell in each row, while it stays straight. That alone refused 4 of 144 made-up lowlands with 1,000 turned blocks each, where a line joined two walls. So a slanting seam must also beat a step of two heights. Then none of those was refused, nor of 144 new ones, nor of the shifts above.

| Terrain | Of 200 tiles at any angle, refused before | And now |
|---|---|---|
| Muncie with 80 ft cells, lowered by 900 ft | 20 | 187 |
| The same with 40 ft cells | 22 | 200 |
| Charleston, raised by 5 m | 11 | 91 |

**Sound channels.** A tester found that straight ones were refused if their banks fall about three times as fast as their beds: 22 of 300 that I made up. So the unit must also explain a step better than an even slope does. None is then refused, and of 1,200 tiles on Muncie 1,146 are found, for 1,165. Asking twice as good a fit found only 928.

**Still open** for a tile whose edges cross only level ground, and for many that resampling has blurred or that lie on cells as coarse as Charleston's. Such an edge is also a natural bank's.

**Blurred edges were tried**, by letting one or two cells lie between a seam's sides. The tiles lay at any angle on Muncie, with cells of 80 and 40 ft.

| Cells between | Of 100 tiles blurred over one cell, refused | Over two cells | Sound terrains that were refused |
|---|---|---|---|
| None, as now | 0 | 0 | none |
| One | 32 and 52 | 1 | 5 of 960 shifts and turns of Charleston |
| Up to two | 40 and 60 | 9 and 20 | 49 of 1,000 shifts of Muncie |

Each misses about half and refuses some sound land, with no way past the refusal. So neither was kept.

**The land beside a seam** [finds a third to a half of those](tile-in-feet-on-even-slope.md) and refuses none of the sound terrains. It misses small tiles, such as the test's.
On level ground no fix is possible: a tile that covers one side of the grid is, cell for cell, a terrace that is 3.3 times as high and as rough. A rule that found 99 of 100 such tiles refused 6% of made-up terraces.

**Rounded heights were tried.** On a smooth plain whose heights are rounded to 0.1 m, most steps from cell to cell are none, so the land beside a seam shows no unit. Where that is so, I compared steps over 150 m instead.

| Terrain, rounded to 0.1 of its unit | Refused now | With longer steps |
|---|---|---|
| A tile on a plain with 6 mm of noise | 0 of 400 | 398 |
| The same with 3 cm of noise | 371 of 400 | 386 |
| A tile on a lowered Muncie | 382 of 400 | 382 |
| Sound: straight terraces with a step of 1 to 8 m, and any slopes | 6 of 2,000 | 9 |
| Sound: smooth straight terraces that are about 3.3 times as high as the land below | 3 of 400 | 51 |

It finds no more on real land, and refuses more sound land with no way past the refusal. So it was not kept.
The check as it stands also refuses some of those made-up terraces: unrounded, 5 of the 2,000 and 50 of the 400. It refused none of 1,200 shifted and rounded copies of Muncie and Charleston.

**A corner** finds some small tiles whose edges are blurred. Two short seams must meet at a right angle, and each must fit the unit in its heights and its roughness. How well it must fit decides how many are found. The basins were made to mislead: square, with a level floor near 0.3 of the land's height, and about 0.3 of its roughness.

| The unit leaves at most this share of what one step would | Of 100 blurred tiles on Muncie, refused | Of 1,000 basins |
|---|---|---|
| No rule for corners | 4 | 0 |
| Any | 78 | 33 |
| 1 | 47 | 1 |
| **0.75** | 27 | 0 |

None refused any of 500 shifts of Muncie and Charleston. The last was kept, since sound land must not be refused more often. It finds the tile that first showed this bug, as `TestATileInMetresThatIsBlurredOverTwoCellsIsFoundAtMuncie` checks. So the test that is expected to fail now blurs its tile twice as widely.

**Listing the tiles** [ends it](../terrain-and-evidence.md), since their joins are then known. It stays open for a mosaic that comes as one grid. The rules for blurred and rounded seams stay out, though a stated unit now gets past a refusal, since they refuse sound land more often.

**A survey** is now [required](../flood-stated-facts.md), and one point on the tile refuses it, as `TestASurveyedPointOnABlurredTileShowsItsUnit` checks. What is left is a limit. If no point falls on the tile, the study's files are exactly those of a sound site with a real hollow there, whose loss is right. No rule can refuse one and accept the other.

**Cost.** About 0.07 s for each million cells.

**Test.** `TestATileInAnotherUnitIsFoundOnLowLandAndAWallIsNot`, `TestASmallTileWithBlurredEdgesIsFoundByItsCorner`, `TestAChannelWhoseBanksFallFasterThanItsBedHasNoSeam`, and `TestKnownBug_lowland_tile_in_metres`, which is expected to fail. Its loss stays within a factor of two, but 47 buildings on dry land are left out as standing in the river.
