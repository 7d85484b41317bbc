# Abrupt inflow overshoots

**Found by** a reviewer, a model, in reading [an earlier record](steep-valley-makes-waves.md).

**How it showed.** A large river that starts at once in one cell can peak there at twice its level.

**Cause.** The whole flow enters one cell, faster than its first steps let the water leave.

**Fix.** An inflow that rises by over half of its peak within five minutes is averaged over that time, or less on small cells. In eleven valleys the peak is then within 5% of the level.

**What failed.** A limit on the rate of rise, set by the wave in the critical depth, left peaks of 1.3 times the level. It also lost water, which matters in a short pulse. Spreading a point over more cells was not tried, since it could put water behind a bank.

**Cost.** Such an inflow comes up to two and a half minutes later. Others are as they were.

**Tests.** `TestAWholeRiverInOneCellDoesNotOvershoot` and `TestAnAbruptPulseKeepsItsVolume`.
