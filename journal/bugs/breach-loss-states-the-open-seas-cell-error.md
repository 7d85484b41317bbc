# A loss through a breach stated the open sea's error of the cells

A tester, which was a model, found it. The study said 0.25%, and halving the cells moved the loss by 16%.

**Cause.** Levees held in every flood on split cells, so none came to the buildings.

**Fix.** The same floods are also solved with the weakest levees. The part of the average that comes through breaches moves with the one that moves most. That study now says 33%.

**Cost.** The time of 36 more floods for each scenario of a study with reaches.

**Test.** `TestTheErrorOfTheCellsIsMeasuredBehindALeveeThatFails`.
