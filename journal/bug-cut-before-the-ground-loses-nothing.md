# Floods that are cut before they reach the houses lose nothing

**Found by** the tester of [the fix for floods that are cut below the floors](bug-cut-before-the-floors-loses-nothing.md).

**How it showed.** A polder was still filling at `duration_hours`, by up to 55 cm an hour, but its house stood on higher ground. Full mode gave $0 a year for $3,828, and fast mode $0 for $2,132.

**Cause.** A flood counts as unsettled by the loss that more rise would bring to buildings that are already wet.

**Open.** No fix has been tried. Land that is still filling must count though no building is wet.

**Test.** `bugs/cut-before-the-ground-loses-nothing.py`, which is expected to fail.
