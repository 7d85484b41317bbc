# Wrong terrain passes as calibrated

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](terrain-and-evidence.md).

**How it shows.** A river that is metres too low can fit its high-water marks, if the model leaves those marks dry.

**Cause.** A dry mark is read at its ground, and a mark at a flood's edge lies on the ground.

**A fix to try.** Read a dry mark at the nearest wet cell's level.

**Test.** `TestKnownBug_wrong_terrain_passes_as_calibrated`, in `models/flood`, is expected to fail.
