# A gap without a sill passes too much

**Found by** a model, in mending [the sub-grid's openings](subgrid-misses-narrow-openings.md).

**How it shows.** A dike has a gap of one 10 m cell, which goes down to the land around it. Under 2 m of water, and with a free fall behind it, the gap passes 2.94 times its critical flow, which no real opening can exceed. With a sill of 0.3 m it passes 1.26 times. So the land behind such a gap fills too soon, and the water before it stands too low. This happens on the terrain's own cells, with the default settings.

**Cause.** The scheme leaves out the head that it takes to speed water up. A face on a crest is charged for that, but a gap with no sill is on no crest, so only friction holds its water back. Smaller cells have the same friction, so the error of the cells need not show it.

**Why it is open.** `subgrid/narrows.go` already finds such gaps, and their throats could be given a weir's loss. But that moves the losses of studies with default settings, so it needs the reference sites compared again, and the halved cells must find the same gaps. It has not been tried.

**Meanwhile.** Close the gap in the terrain, and give it as a `[[culvert]]` of the same size.

**Test.** `TestKnownBug_gap_without_a_sill_passes_too_much`, in `models/flood/hydro`, which is expected to fail.
