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

It still misses a tile whose edges slant across the grid, or cross only level ground, and many on cells as coarse as Charleston's.

**Cost.** About 0.05 s for each million cells.

**Test.** `TestATileInAnotherUnitIsFoundOnLowLandAndAWallIsNot`.
