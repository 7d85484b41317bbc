# A lagoon behind a culvert was still refused

A tester, which was a model, found it. The study said that its creek had not come through.

**Cause.** [The tide](tidal-lagoon-with-a-creek-is-refused.md) was followed only over the ground.

**Fix.** It is followed through culverts that have no flap.

**Test.** `TestACreekNeedNotFillALagoonBehindACulvert`.
