# A town behind a topped levee was priced while it filled

**Found** by the model that tested this round's flood fixes. All of its loss came over the levee, about once in 50 years, and after 12 hours it was 72% too low. The study was not stopped.

**Cause.** The check was a mean over the wettest fifth of years, in which settled floods that do no damage diluted those that do all of it.

**Fix.** The same limits also hold for the mean over all floods, weighted by their damage. Full mode has each year's loss. Fast mode checks before it prices, so it takes the buildings' values times the water over their floors.

**Cost.** Such a study now stops until it has a longer `duration_hours`. Whether it stops depends on its buildings, though no building's loss does.

**Test.** `TestATownThatIsStillFillingOverItsLeveeStopsTheStudy`.
