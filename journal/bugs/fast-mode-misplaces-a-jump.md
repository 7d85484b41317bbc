# Fast mode misplaces a jump

**Found by** a reviewer, a model, in reading [an earlier record](small-polder-gets-few-floods.md).

**How it showed.** In fast mode, the loss behind a ring dike can be about 2% off, which the stated error leaves out.

**Cause.** The flood that first tops the dike is placed only between two solved floods.

**Fix.** The ladder has [an error of its own](../flood-errors.md). The lines of a band's two neighbours, drawn on, say where else each building's depth could lie in it. Behind seven dikes the loss was 0.9 to 2.2% off, and the study said 1.5 to 4.8%. That takes no further flood.

**What failed.** At a jump I first took the nearer of those two lines. It fell short behind one dike of the seven, so their mean counts.

**Test.** `TestTheErrorOfTheLadderHoldsBehindARingDike`.
