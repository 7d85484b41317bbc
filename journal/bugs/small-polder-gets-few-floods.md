# A small polder got too few of fast mode's floods

**Found** as a lead by a tester, a model, and reproduced here. A house in a ring dike lost from 7.8% less to 1.9% more than with `sizes = 256`, over five heights of the dike.

**Cause.** Extra floods went where the water bent most, summed over all tiles. A wide river's gentle curve outweighed the jump in one tile.

**Fix.** They go by the tile that bends most. The five are then from 2.2% less to 1.7% more. Muncie's figures move by under 0.03%.

**Cost.** None. A jump is still placed only to within the floods beside it, so doubling `sizes` remains the check.

**Test.** `TestASmallRingDikeBesideAWideRiverGetsItsExtraFloods`.
