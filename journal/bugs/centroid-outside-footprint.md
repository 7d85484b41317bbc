# A building had the water of its courtyard

**How it showed.** A works had a hall on each bank of a stream, and a U-shaped block stood round a dock. No flood came within 4 m of either, and both were priced as flooded.

**Cause.** A footprint was read as its centroid, which need not lie in it.

**Fix.** A centroid that lies outside gives way to that of the largest part, or to the middle of that part's widest span on the same line from west to east. Other buildings keep their places, so no other study changes.

**What else was weighed.** The deepest water under a whole footprint would raise the loss of every large building, by how far its outline happens to reach into the river's cells. A building still has one place.

**Test.** `TestAFootprintsPlaceLiesInIt`. The layers' own tests had a pair of wings whose place lay between them.
