# Abrupt inflow overshoots

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-steep-valley-makes-waves.md).

**How it shows.** A large river that starts at once in one cell can peak there at twice its level.

**Cause.** The whole flow enters one cell, faster than its first steps let the water leave.

**A fix to try.** Spread a point's inflow over enough cells to keep it subcritical.

**Test.** `TestKnownBug_abrupt_inflow_overshoots`, in `models/flood/hydro`, is expected to fail.
