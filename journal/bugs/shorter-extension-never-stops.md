# `sweep stop` stopped nothing after an extension that was done again shorter

**Found by** the tester of the clients, a model, as it tried to break [an earlier fix](extended-sweep-never-stops.md).

**How it showed.** One variant was extended too far, and that job was cancelled. After all had been extended less, `sweep stop` exited with 0, and all ran on.

**Cause.** Any longer predecessor was taken for a stop.

**Fix.** An extension never counts as stopped for its predecessor's length. My first version dropped that rule altogether, [which lost work](repeated-sweep-stop-drops-work.md).

**Cost.** None.

**Test.** `TestStoppingASweepKeepsTheWorkOfTheExtensionThatHasComeFurthest`. 
