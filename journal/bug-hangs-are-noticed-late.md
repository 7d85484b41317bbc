# Hangs are noticed late

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-distant-bucket-never-seals.md).

**How it shows.** A server that hangs can hold up a job of maps for over half an hour.

**Cause.** A keeper's time depends on its task's size, and not on its progress. The test reads only that limit. A stuck copy waits 20 minutes, and a download 10, in the same way.

**A fix to try.** Time each by its progress.

**Test.** `TestKnownBug_hangs_are_noticed_late`, in `internal/keeper`, is expected to fail.
