# A trickle fills a polder unseen

This is what [the fix for a narrow culvert](narrow-culvert-loses-nothing.md) left, and the model that made that fix found it.

**How it shows.** Behind a pipe of 0.1 m a house stays dry, though a river that never fell would bring it 0.41 m of water. A meadow of 15 ha that loses about 35,000 a year behind wide culverts states 14,940 ± 3,450 behind one of 0.2 m, and 334 ± 158 behind one of 0.15 m.

**Cause.** A steady flood ends once nothing rises by 0.2 mm an hour, and at the latest after 1,000 hours.

**Tried.** Two fixes have each moved the limit: from 5 mm an hour to 0.2, and from 96 hours to 1,000. I also tried a tenth of that rise. Pipes of 0.1, 0.15 and 0.2 m then gave the house 0.07, 0.18 and 0.32 m, so it was not kept. No such limit can end it, since a pipe of half the area takes twice as long. This one would take about five months.

The polder could be set to the river's level at once, but that is wrong for land that drains elsewhere, so it was not built. No real river holds its peak for months: give such a study a hydrograph.

**Fix.** A study with a culvert must say how long its floods last, by a series or by `duration_hours`. The solver's 1,000 hours for culverts are gone, since no flood is left to guess its length.

**Cost.** A steady study with a culvert needs that line.

**Tests.** `TestASteadyFloodThroughACulvertNeedsALength`, and `TestAMeadowGetsWhatItsPipePassesInTheStatedHours`, which compares the water with a pipe's formula. They replace three tests of those 1,000 hours.
