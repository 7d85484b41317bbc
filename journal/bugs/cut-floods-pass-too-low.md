# Cut floods pass too low

**Found by** a reviewer, a model, in reading [an earlier record](cut-before-the-ground-loses-nothing.md).

**How it showed.** With `duration_hours`, a study passes though 5% of its loss comes only later, or more in full mode, and its stated error leaves that out.

**Cause.** The later loss is measured only to decide whether to refuse the study.

**Fix.** That loss is one of [a figure's errors](../flood-errors.md). In full mode its own margin is added. A polder whose floods are cut at 89 hours is 1.4% low, and now says 2.8%. In full mode it is 1.6% low, and says 6.8%. That takes no further flood.

**Test.** `TestTheErrorsTakeInTheLossThatComesAfterAFloodsEnd`.
