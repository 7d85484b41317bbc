# A drawn sea hides its high tide

A tester, which was a model, found it in attacking [the calm day's rule](../calm-day.md). A hut on a tidal flat was priced with no question: 239,000 for 2,500.

**Cause.** The tide that a table shows is only a lower bound, but it was taken for the high calm day of a drawn sea.

**Fix.** That day has the sea of the yearly flood, whatever the table shows, and the study asks for `sea.calm_level` where that matters. A first fix spared a table with one high water, and so left the bug for those.

**Cost.** A study with neither `sea.tide` nor `sea.calm_level` stops once, if buildings that the sea damages in nine years of ten make over 1% of its loss.

**Test.** `TestEveryKindOfSeaHasACalmDay`.
