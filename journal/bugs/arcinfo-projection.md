# An ArcInfo `.prj` got a garbled refusal

**Found by** a tester who tried other projects' bug reports on Tidepool.

**How it showed.** "UTM has the projection , which Tidepool does not compute", and a command with no system in it.

**Cause.** Only the units of that format were read, and the messages printed the blanks.

**Fix.** UTM and degrees on NAD83, NAD27 and WGS 84 are read. For any other, the refusal says so and names the key `crs`.

**Cost.** None.

**Test.** `TestArcInfosKeywords`, `TestPointsAreNotMovedByAGuessedSystem` and `FuzzParse`.
