# Sound lowland on smaller cells was refused as a tile in another unit

**Found by** a tester, a model, who tried to break [the check for such tiles](lowland-tile-in-metres.md), which caused it.

**How it showed.** Charleston's terrain was refused once `gdalwarp` had put it on cells of 30 or 50 m.

**Cause.** Resampling repeats each height. So twelve cells along a block's edge were two or three heights, which fit the ratio of a foot to a metre by chance.

**Fix.** A cell that repeats the last one's step does not count towards a seam.

**Cost.** A real seam must cross twelve different heights. Charleston now passes on five sizes of cell, by each of three ways to resample. Seven of those 15 were refused.

**Test.** `TestSoundLowlandOnSmallerCellsHasNoSeam`.
