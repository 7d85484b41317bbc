# A refused `sweep submit` left jobs running

**Found by** a tester who recorded clients' requests. The refusal of a cancelled sweep's id, which is new in this release, caused it.

**How it showed.** A cancelled sweep of two variants was submitted again with six. The command failed and named no job, but four new ones ran.

**Cause.** It looked for a cancelled variant only after it had submitted all.

**Fix.** It stops at the first. Variants are made in order, so none is new by then.

**Cost.** None.

**Test.** `TestACancelledSweepIsNotCalledSubmitted`, which failed without the fix.
