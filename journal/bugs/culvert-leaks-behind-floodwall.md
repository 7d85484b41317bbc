# A wide culvert poured water behind a floodwall

**Found by** the tester of [the fix that spreads a culvert over its width](wide-culvert-chokes-on-small-cells.md), which caused it.

**How it showed.** Three boxes led into a channel between walls. The land behind a wall got 0.57 m of water, and a house lost $21,807 a year where it should lose nothing.

**Cause.** A strip whose end lay on the wall was dropped, but those beyond it were kept.

**Fix.** A culvert has no link with a ridge between its end and the middle link's. Breaches have [their own check](breach-tunnels-through-floodwall.md).

**Cost.** None.

**Test.** `TestAWideCulvertPoursNothingBehindAFloodwall`, which failed without the fix. The tester's script passes.
