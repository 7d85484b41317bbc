# Recheck stays open

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-recheck-that-times-out-never-ends.md).

**How it shows.** A sealed job stays in doubt for good if its recheck needs more than its time limit, and no other job waits for it.

**Cause.** Only a job that waits can lend a recheck more time, and a job that has ended takes no new timeout.

**A fix to try.** Let an operator raise a sealed job's timeout.

**Test.** `TestKnownBug_recheck_stays_open`, in `internal/pool`, is expected to fail.
