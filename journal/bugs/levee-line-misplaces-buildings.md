# A scenario's levee lay up to a cell off its line

**Found by** a tester of flood studies, twice: as `levee-line-misplaces-buildings` and `raised-levee-keeps-its-gaps`. 0.4.0 has it too.

**How it showed.** On cells of 30 m, 7 of 41 houses behind a wall that no flood topped kept their whole loss, and 4 in front of it lost nothing.
`raise = 2` along a dike's own line saved 19% of a loss that it should have ended.

**Cause.** Each point was moved to its cell's centre, and the chain was drawn between those. It missed cells that the line crosses, the dike's crest among them.

**Fix.** The chain is every cell that the line passes through. So a building in any other cell is wholly on one side.

**Cost.** A slanting levee raises up to twice as many cells.

**Test.** `TestALeveeTakesNoCellAndPartsTheBuildings`, on 40 seeded lines, failed without the fix. Both of the tester's scripts pass.
