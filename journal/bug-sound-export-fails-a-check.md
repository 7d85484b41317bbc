# Sound export fails a check

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-node-refuses-a-large-function.md).

**How it shows.** The replayer for Node gives no verdict on a kernel with a very large function.

**Cause.** Its check for NaN after each operation takes the function past V8's limit. After [a wrong clock](bug-admins-clock-disowns-seals.md), a deleted job's seal can also fall outside its key's period, which the test does not show.

**A fix to try.** Make that check a call in large functions.

**Test.** `scenarios/known-bug-sound-export-fails-a-check.py` is expected to fail.
