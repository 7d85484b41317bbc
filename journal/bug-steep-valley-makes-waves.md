# A steep valley breaks into waves

Open.

**Found** by [the work on slower waves](flood-slow-waves.md), in one made-up valley of 100 on a sub-grid. The same valley has it on its own cells: a peak moves by 0.44 m at a third of the step. It is a torrent over 3 m deep that falls by 2.6%, on cells of 2 m.
Of 60 harsher storms, 22 moved a peak by over 3 cm, and by up to 0.84 m. All 22 had a large inflow that starts at once in one cell.

**Cause.** Not proven. The scheme has no advection, so it cannot carry a current that is faster than its waves, or a hydraulic jump.

**Tried.** Giving such faces less inertia, so that waves always outrun the current, took 38% more steps and changed neither figure. Letting the abrupt inflows rise over 20 seconds for each metre of a cell left 8 of the 22, at up to 0.17 m. A fix probably needs the full shallow-water equations.

**Test.** `TestKnownBug_steep_valley_makes_waves`. `TestValleysAndStormsAreStableInAnySubgrid` still allows torrents 0.3 m.
