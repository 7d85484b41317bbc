# The first map's loss stated too small an error

A tester, which was a model, found it in attacking an earlier fix. No release had it. With uncertain curves, the interval at the first map's period held a long study's loss in about half of the seeds.

**Cause.** That loss is the least of the flooded years, and its error was read no lower than that.

**Fix.** It is read down to the least that a flooded year can lose, which is taken as five deviations under a map's cost. There is no cost.

**Test.** `TestTheErrorAtTheFirstMapsPeriodHoldsALongStudysLoss`.
