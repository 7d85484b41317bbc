# A reach that settled hid one that had not

**Found** by the model that tested this round's flood fixes. A town that was still filling through its breach stopped the study, until a meadow's bank that often fails was added. The study then passed, 87% too low.

**Cause.** One mean was kept over the failures of all reaches, so the commonest decided it.

**Fix.** Each reach has its own mean, over the floods in which it fails.

**Cost.** Two more numbers for each reach in a shard's output.

**Test.** `TestAReachThatSettlesDoesNotHideOneThatHasNot`.
