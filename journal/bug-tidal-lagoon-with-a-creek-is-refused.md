# A tidal lagoon with a creek was refused

A tester, which was a model, found it. The study said that the creek's flow had not come through.

**Cause.** [The day at low water](bug-calm-flow-still-stops-at-a-lake.md) left the creek alone to fill a lagoon whose bar dries.

**Fix.** That day starts at high tide and ebbs. It judges only the buildings above that tide.

**Test.** `TestACreekNeedNotFillALagoonThatTheTideFills`.
