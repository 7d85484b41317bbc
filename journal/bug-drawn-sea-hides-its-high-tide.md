# A drawn sea hides its high tide

This bug is partly open. A tester, which was a model, found it in attacking [the calm day's rule](calm-day.md). A hut on a tidal flat was priced with no question: 239,000 for 2,500.

**Cause.** The tide that a table shows is only a lower bound, but it was taken for the high calm day of a drawn sea.

**Fix.** If the table shows a tide above its first level, that day has the sea of the yearly flood, and the study asks for `sea.calm_level` where that matters. `TestEveryKindOfSeaHasACalmDay` shows it.

**What is left.** A table with one high water is still taken for a storm on a level sea, as the manual says of a study without `sea.tide`. Asking there too was tried. It refused a sound study of a lagoon, whose table is just such a storm. `TestKnownBug_drawn_sea_hides_its_high_tide`, in `models/flood`, is expected to fail.
