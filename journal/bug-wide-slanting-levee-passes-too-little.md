# A wide, slanting levee on small cells passes too little (open)

**Found** by the model that tested this round's flood fixes. A crest 8 to 10 m wide, on cells of 1 or 2 m and at 45° to 60°, passes 0.74 to 0.83 of a weir's flow, where the manual allowed 15%.

**Cause.** Partly the crest's friction, which the weir's formula leaves out: a square one passes 0.87. The tester puts the rest down to the loss at a slanting crest's faces.

**Fix.** None was tried: it moves every study's water, and there was no time to check it again against the references. The manual's table gives the miss.

**Cost.** Levels behind such a levee are too high, by up to a fifth of the head over it.

**Test.** `TestKnownBug_wide_slanting_levee_passes_too_little`, which fails.
