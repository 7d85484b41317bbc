# A smoothed terrain, or one in the wrong unit, passes the checks

**Found by** the project's own earlier work, in [flood-sense-checks.md](../flood-sense-checks.md) and [flood-inputs.md](../flood-inputs.md).

**How it shows.** Muncie without its buildings' own grounds, with 6 floods and 10,000 years, loses $2.5 million a year. Smoothed over 3 × 3 cells it loses $25 million, and with heights in metres that are said to be feet $137 million. Neither is refused.

**Cause.** The study's files do not contradict each other. Each changed grid is also the true terrain of some flatter valley with a shallower channel, for which the loss is right. So no check of these files can tell them apart for certain. A unit in the grid's own metadata, or the buildings' grounds, does catch the second.

**Tried.** Smoothing leaves few short waves, so I measured the mean square of the heights' second differences, as a share of that of their first. Muncie has 1.35, and 0.44 once smoothed. But its sound grid of 40 ft has 0.41 when it is interpolated to 20 ft, and 0.27 at 13 ft. No limit parts them.

I also counted the buildings that are damaged in over half of all years. Of Muncie's 682 there are none, 187 once it is smoothed, and 624 in the wrong unit. A limit of a fifth would refuse both. But it measures the town and not the terrain, so it would refuse the sound terrain of any village that floods every other year. It was not kept.

**What else was weighed.**

- A limit on the loss, or on how often buildings are wet, would refuse a town that really floods.
- The outflow's slope could be compared with the bed's. But it is an energy slope that is often fitted, and a factor of three is usual.

**Fix.** It takes a fact from outside the grid, and a study must now [give one](../flood-stated-facts.md): a survey with points in the channel and on crests, an observed flood, or a gauge's rating. Both terrains are then refused by a survey, and by levels all along the river. A study with none is refused too, unless it says `unchecked = true`, and its headline then leads with that.

**Cost.** Every earlier study needs a line. A check is only as good as its points, and [river levels need surveyed crests beside them](river-levels-pass-a-smoothed-terrain.md).

**Tests.** `TestEvidenceRefusesAMuncieThatIsSmoothedOrMisnamed`, `TestAGaugesRatingChecksTheTerrain` and `TestOneRefusalShowsEveryLineThatAStudyLacks`.
