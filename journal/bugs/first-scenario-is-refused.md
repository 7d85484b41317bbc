# The manual's first scenario was refused

**Found by** the work on [floods that are cut short](cut-before-the-ground-loses-nothing.md), which ran the manual's commands. [An earlier fix](topped-levee-floods-unsettled.md) caused it, and no release had it.

**How it showed.** Muncie with the manual's higher levee stopped, since its floods had not settled.

**Cause.** The refusal was right. The starting study had `duration_hours = 12`, which leaves out 55% of the loss that remains behind that levee. No test ran that scenario on the starting study.

**Fix.** The starting study has no duration, so each flood settles.

**Cost.** Its average loss goes from $3.30 million to $3.36 million, and its 500-year loss from $78 million to $98 million. A copy of the old file must lose the key, as the message says.

**Test.** `cmd/tidepool/testdata/script/flood.txtar`.
