# A tidal lagoon with a creek was refused

A tester, which was a model, found it. The study said that the creek's flow had not come through.

**Cause.** [The day at low water](calm-flow-still-stops-at-a-lake.md) left the creek alone to fill a lagoon whose bar dries.

**Fix.** If the flow does not come through, it need only come as far as the tide did.

**What failed.** A day that ebbed from high tide, and judged only the buildings above it, [priced piers in silence](pier-behind-a-sea-wall-is-priced-again.md).

**Test.** `TestACreekNeedNotFillALagoonThatTheTideFills`.
