# On a sub-grid, rain took a river's shallow water off the maps

**Found** by the model that tested this round's flood fixes. A drizzle of 0.1 mm an hour shrank the 100-year map from 1,347 wet cells to 1,113. The losses were right.

**Cause.** Only the kernel knew which cells are wet without the rain. The host, which puts depths on the terrain's cells, took 0.1 m as dry everywhere.

**Fix.** The flows, maps and grid jobs say which cells those are. A map's depth in one of the solver's cells is a river's if it is more than rain alone put there in any of those floods. That is exact for one flood, and follows the solved floods for a map of many years.

**Cost.** A bit for each of the solver's cells in each such flood, if rain falls on a sub-grid.

**Test.** `TestRainDoesNotDryTheMapsOfASubgrid`.
