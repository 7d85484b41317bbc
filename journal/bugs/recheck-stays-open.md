# Recheck stays open

**Found by** a reviewer, a model, in reading [an earlier record](recheck-that-times-out-never-ends.md).

**How it showed.** A sealed job stays in doubt for good if its recheck needs more than its time limit, and no other job waits for it.

**Cause.** Only a job that waits can lend a recheck more time, and a job that has ended takes no new timeout.

**Fix** (`prolongRecheck`). While no job waits, a recheck that nobody can finish has its limit doubled each time that it has passed, up to 30 days. That needs no command, and also serves deleted jobs.

**Cost.** A shard that never ends, which liars can seal, keeps its few slots for longer at a time. A new leader starts again from the first limit.

**Test.** `TestARecheckThatNobodyWaitsForGetsMoreTime`.
