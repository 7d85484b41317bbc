# `sweep stop` stopped nothing after an extension that was done again shorter

**Found by** the tester of the clients, a model, as it tried to break [an earlier fix](bug-extended-sweep-never-stops.md).

**How it showed.** One variant was extended too far, and that job was cancelled. After all had been extended less, `sweep stop` exited with 0, and all ran on.

**Cause.** Any longer predecessor was taken for a stop.

**Fix.** A variant counts as stopped only if the pool says so, by its own `stopped_from` or its predecessor's `stopped_as`.

**Cost.** None.

**Test.** `TestASweepIsCutAfterAnExtensionButOnlyOnce`. It had taken a longer predecessor for a stop, and now has four cases.
