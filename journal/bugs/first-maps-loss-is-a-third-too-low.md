# The first map's loss was a third too low

A tester, which was a model, found it in 0.6.0. With maps for 30, 100 and 1,000 years, the 30-year loss was 120,000 for 180,000 with most seeds.

**Cause.** The loss leaps from nothing at the first map's period, and the ranking drew a line between a flooded year and a dry one.

**Fix.** The study knows which years pass the first map. From its period on, the curve and its error are read no further than those, and before it the loss is 0. It costs one pass over the years.

**Test.** `TestTheFirstMapsPeriodHasItsLoss`.
