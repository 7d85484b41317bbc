# River levels often pass a smoothed terrain

**Found by** a tester, which was a model.

**How it showed.** A gauge's rating or an observed flood counted as [a check of the terrain](smoothed-or-misnamed-terrain.md). Muncie, smoothed over 3 × 3 cells, has ten times its loss, and yet it often fits them. The levels here are those of HEC-RAS at its 60 sections, and the marks are 2,000 random samples of them at 10,000 cfs.

| Evidence | The smoothed terrain passes | If the mean may be off by only 0.3 m | The sound terrain then passes |
|---|---|---|---|
| A rating at 5,000, 10,000 and 15,000 cfs | at 37 of 60 sections | at 19 | at 50 |
| 1 mark | 74% | 46% | 76% |
| 5 marks | 53% | 31% | 99.6% |
| 20 marks | 29% | 9% | 100% |

**Cause.** The loss comes from the levees that smoothing has lowered, and those hardly move the river. At the upper ten sections the smoothed terrain fits better than the sound one.

**What was weighed.** No limit parts the two terrains, as the table shows, and a warning in the headline left the wrong loss sealed. Crests could be asked for only where the terrain's banks keep water from buildings. But the smoothing that lowers a bank also lets the water over it, so the worst terrains would pass that test.

**Fix.** A study that is checked by observed levels also needs surveyed crests in ten cells, or the analyst's word that the site has none: `no_banks = true`. That is refused beside a `[[reach]]` or a surveyed crest. A study with neither is refused, unless it says `unchecked = true`, and its headline then leads with the unchecked banks. A scenario's wall is no evidence, since the baseline does not have it.

**Cost.** A study with only a gauge or marks needs a survey or a line. A survey still checks only the levees that it has points on.

**Test.** `TestRiverLevelsAloneDoNotPassASmoothedTerrain` and `TestOneRefusalShowsEveryLineThatAStudyLacks`.
