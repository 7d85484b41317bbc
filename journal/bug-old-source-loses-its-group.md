# Old source loses its group

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](reading-kept-files.md).

**How it shows.** A job that reads the result of a group's job may run on any volunteer, if that job was deleted before release 0.6.0.

**Cause.** Earlier rules kept no group in a deleted job's record, and no group means anybody.

**A fix to try.** Refuse such a reader unless it names a group.

**Test.** `TestKnownBug_old_source_loses_its_group`, in `internal/pool`, is expected to fail.
