# Pilots that wet no land chose large cells

**Found** by the model that tested flood studies. Behind levees that held the 273-year flood, the loss was 29 to 56% low, with a stated error of 0.0%.

**Cause.** The comparison left the river's channel out, so that it would not hide the land. With no wet land nothing was left, and an error of zero passed.

**Fix.** [No study chooses its cells](scenario-on-large-cells.md) any more. For a sub-grid that the analyst sets, the river is fitted and measured wherever the pilots wet less land than river.

**Cost.** That of solving every cell.

**Test.** `TestASubgridsErrorIsMeasuredOnEachTerrainAndWhereNoLandIsWet` has a canal, whose error was zero.
