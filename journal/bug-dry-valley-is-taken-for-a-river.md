# A dry valley is taken for a river

This bug is open. It is what [the calm day's rule](calm-day.md) leaves of [low-streets-lose-nothing](bug-low-streets-lose-nothing.md). A model found it by trying that rule.

**How it shows.** A house at the very bottom of a valley that is usually dry is left out of every loss. The headline gives its loss, and `calm_flow = 0` prices it. A surge that is given as the sea's one level does the same, unless the study gives `sea.calm_level`.

**Cause.** Every inflow is taken to have at least a fiftieth of its yearly peak. Such a house has the same files as a point that fell in a shallow stream.

**A fix to try.** Let the low day be dry. Every study with a building in its channel would then have to give `calm_flow`.

**Test.** `TestKnownBug_dry_valley_is_taken_for_a_river`, in `models/flood`, is expected to fail.
