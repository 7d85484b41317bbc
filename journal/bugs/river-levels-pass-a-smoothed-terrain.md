# River levels often pass a smoothed terrain

**Found by** a tester, which was a model.

**How it shows.** A gauge's rating or an observed flood counts as [a check of the terrain](smoothed-or-misnamed-terrain.md). Muncie, smoothed over 3 × 3 cells, has ten times its loss, and yet it often fits them. The levels here are those of HEC-RAS at its 60 sections, and the marks are 2,000 random samples of them at 10,000 cfs.

| Evidence | The smoothed terrain passes | If the mean may be off by only 0.3 m | The sound terrain then passes |
|---|---|---|---|
| A rating at 5,000, 10,000 and 15,000 cfs | at 37 of 60 sections | at 19 | at 50 |
| 1 mark | 74% | 46% | 76% |
| 5 marks | 53% | 31% | 99.6% |
| 20 marks | 29% | 9% | 100% |

**Cause.** The loss comes from the levees that smoothing has lowered, and those hardly move the river. At the upper ten sections the smoothed terrain fits better than the sound one.

**Why it is open.** No limit parts the two terrains, as the table shows. Only a survey of the crests does. Requiring one would refuse every study that has only a gauge or marks, though those do show a wrong unit or datum. So the headline of such a study says that nothing confirms its banks and levees, and `results.json` has `calibration.only_levels`.

**Test.** `TestKnownBug_river_levels_pass_a_smoothed_terrain`, which is expected to fail.
