# A shifted tile hid in another's bounds

A tester, which was a model, found it in 0.6.0. A town's tile stood 0.8 m too high and passed, since a tile of the river had an empty margin over it. The loss was 112 for 12,800.

**Cause.** Each step at a join was booked to the first tile whose bounds held the cell, even where that had no data. The town's steps were outvoted by the river's.

**Fix.** The mosaic remembers which tile gave each cell. That costs two bytes a cell while the tiles are read.

**Test.** `TestAnEmptyMarginHidesNoShiftedTile`.
