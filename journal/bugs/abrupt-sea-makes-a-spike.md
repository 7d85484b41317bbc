# A sea that rose abruptly made a spike

**Found by** earlier work as a lead, and reproduced on twelve made-up beaches whose sea rises by 2.5 m.

**How it showed.** If that took three minutes, a peak on a sub-grid moved by 0.8 m at a third of the step, and by 3.6 m if it took 36 s. In one second, peaks were up to 1,000 m off on any cells, or the solver stopped as unstable.

**Cause.** [An abrupt inflow](steep-valley-makes-waves.md) shortens the step before its water comes. The sea did not, so it piled water on the shore for several long steps.

**Fix.** The step allows for the depth that the sea is about to have, and a sea that rises as fast as a bore is damped from its first step. On nine of those beaches, no peak then moved by over 6 cm.

**Cost.** Shorter steps while the sea rises so fast, which no tide does on fine cells. The last digits of coastal floods change.

**Test.** `TestASeaThatRisesAbruptlyMakesNoSpike`.
