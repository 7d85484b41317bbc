# A shed stopped the study of a town behind a levee

A tester, which was a model, found it. A shed on the foreshore made 0.8% of the loss, and the study asked for `calm_flow` as if it made all. So did any draft in full mode.

**Cause.** The whole loss came from the ladder, whose levees hold. In a draft that is one flood.

**Fix.** Before a study in full mode asks, it runs 64 years, and goes by their losses.

**Test.** `TestABuildingInDoubtIsSetAgainstTheLossBehindALeveeToo`.
