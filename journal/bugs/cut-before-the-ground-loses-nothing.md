# Floods that were cut before they reached the houses lost nothing

**Found by** the tester of [the fix for floods that are cut below the floors](cut-before-the-floors-loses-nothing.md).

**How it showed.** A polder was still filling at `duration_hours`, by up to 55 cm an hour, but its house stood on higher ground. Full mode gave $0 a year for $3,828, and fast mode $0 for $2,132.

**Cause.** A flood counted as unsettled by the loss that more rise would bring to buildings that were already wet. That was the third guess at what a flood would do next, and a polder that filled by under 5 cm an hour passed them all.

**Fix.** The guess is gone. Once a flood has been read, it is run on until it settles, and the buildings' depths are read again. The study stops if over 5% of the average loss comes only then. Full mode counts the floods through breaches too.

Muncie leaves out 1.9%. But with 200 years in full mode one of them had just topped a levee, which made that 6% and stopped the study. So full mode also allows the standard error of what is left out, up to half of the loss.

A flood is given up to its 96th hour, as one is without `duration_hours`, and at least 12 hours more. No rain falls meanwhile, since a series' last row would rain for days.

Of 27 made-up towns that had no part in choosing the limits, half in each mode, none was refused without a duration or with 8 hours. With 3 hours, six were.
The accepted runs were within 4% of the settled loss, but for one town in full mode that loses $82 a year, which was 6 and 11% low.

Using the later depths as the answer was weighed. It would ignore a duration that the analyst chose, and invent the rest of a series.

**Cost.** Floods that have not settled take as long as they do without `duration_hours`. At Muncie a study takes 1.3 to 1.5 times the processor time, with [the split floods](loss-moves-with-the-cells.md), in one run each, and its losses are unchanged. A flows job has a second row of depths.

**Test.** `TestAPolderThatHasYetToReachItsHouseStopsTheStudy`, and `scenarios/cut-before-the-ground-loses-nothing.py`.
