# A wrong terrain passed as calibrated

A reviewer, which was a model, found it in [an earlier record](../terrain-and-evidence.md). A river that was nearly 2 m too low fitted its high-water marks to 0.02 m.

**Cause.** A mark that the model left dry was read at its ground, and a mark at a flood's edge lies on the ground.

**Fix.** Such a mark is compared with the level of the nearest wet cell, if that is lower, in a study and in `flood solve`. It costs one search outward from each mark. Three older tests had such marks in studies that they expected to pass, and now have marks that fit.

**Test.** `TestADryMarkIsComparedWithTheNearestWater`.
