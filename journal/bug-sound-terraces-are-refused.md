# Sound terraces are refused

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-lowland-tile-in-metres.md).

**How it shows.** A sound terrace that is about 3.3 times as high as the land below it can be refused as a tile in another unit.

**Cause.** Such a terrace can have a misnamed tile's heights and roughness, cell for cell.

**A fix to try.** Let surveyed heights on both sides of a seam overrule it.

**Test.** `TestKnownBug_sound_terraces_are_refused`, in `models/flood/study`, is expected to fail.
