# A series' last row filled a polder

A model found it, and wrote this fix, during work that was never released. A hydrograph that was cut off on its way down gave a low polder a loss of 109,387 for 54,270.

**Cause.** A flood that went on after its series held the last row for up to 96 hours, with up to a tenth of its rise left in it.

**Fix.** A flow, a surge or a storm's sea that is still falling goes on to its series' lowest value, at first at its own last rate. A flow that never comes under a tenth of its peak must have levelled off. Otherwise the flood ends with its series, and the study is refused if that misses over 5% of the loss. Letting every flow fall to nothing would be wrong for a polder that the base flow really fills.

**Test.** `TestAFlowThatIsStillFallingAtItsLastRowFillsNoPolder`, and two more in `recession_test.go`.
