# Sound terraces are refused

This bug is open.

**Found by** a reviewer, a model, in reading [an earlier record](lowland-tile-in-metres.md).

**How it shows.** A sound terrace that is about 3.3 times as high as the land below it can be refused as a tile in another unit.

**Cause.** Such a terrace can have a misnamed tile's heights and roughness, cell for cell.

**Tried.** A tile's ratio is exactly 0.3048, and a terrace's only near it. So I asked that the misfit along a seam have a mean of nothing, within four standard errors. That accepts all 197 refused terraces of 200, and still refuses 200 of 200 plain tiles. But it also accepts all 200 tiles whose datum differs by 10 cm, as two surveys' may. A wrong loss is worse than a refusal, so it was not kept.

The refusal says how to get past it: list the grid in `terrain.tiles`, with its unit.

**Test.** `TestKnownBug_sound_terraces_are_refused`, in `models/flood/study`, is expected to fail.
