# Streets are taken for gaps

**Found by** a tester, a model, in looking for false finds of [the search for gaps](gap-without-a-sill-passes-too-much.md), which brought this bug in.

**How it shows.** A straight street of 10 m runs downhill between raised blocks of 40 m, past level side streets, on cells of 5 m. Its flow is the one that Manning's formula gives for a depth of 0.5 m. Without the search, each crossing has 0.50 m. With it, the water ponds before each block.

| The street's slope | Depth at a crossing, with a roughness of 0.02 | With 0.035 |
|---|---|---|
| 0.2% | 0.56 m | 0.50 m |
| 0.5% | 0.75 m | 0.52 m |
| 1% | 0.95 m | 0.65 m |
| 3% | 1.37 m | 0.94 m |

A real crossing loses some head too, which this comparison leaves out.

**Cause.** A block of under 100 m is a crest, and a side street makes the water three times as wide, so each stretch of street counts as a gap. Its limit supposes still water, but this water crosses the side street at speed. So the limit bites wherever the Froude number is above 0.54.

**Other ground,** with and without the search, at slopes of 0.2% and 2%:

| Ground | Gaps found | What they change |
|---|---|---|
| A winding channel of 12 m | None | Nothing |
| Random bumps, with a standard deviation of 0.15, 0.3 and 0.6 m | None, 4 to 6, and 17 to 33 | At most 0.11 m in any cell, and 1% of the water held |
| A channel of 10 m through pools of 50 m | 2 | 0.02 m on the gentle slope, and 0.78 m on the steep one, where the truth is not known |

The oracle takes its gaps from the same search, so it cannot show a false find. Its 24 valleys have no dike, but have 170 gaps, nearly all between two scattered cells of wall. These moved its depths by over 0.01 m in six valleys, and by 0.27 m at most.

**Partly fixed.** The figures above are from before this. The wide water must now also go on, unbroken, for over twice the gap's width. With side streets of 10 or 20 m the street has 0.50 m again, and the valleys have 139 gaps. With side streets of 30 m it ponds as before.

That has a price. A gap of 20 m in a levee, beside a river of 20 or 40 m, passed 0.97 to 0.98 of its critical flow. It is no longer found, and passes 1.76 to 1.94, with only friction as in release 0.7.0. Beside a river of 50 m it passes 0.99.

**Fix.** The solver no longer searches for gaps. Water [pays for the speed that it gains](../flood-speeding-up.md), and keeps what it has across a side street.

**Test.** `TestASlopingStreetIsNoGap`.
