# Old source loses its group

**Found by** a reviewer, a model, in reading [an earlier record](../reading-kept-files.md).

**How it shows.** A job that reads the result of a group's job may run on any volunteer, if that job was deleted before release 0.6.0.

**Cause.** Earlier rules kept no group in a deleted job's record, and no group means anybody.

**Fix.** The group cannot be found again. So in a pool that has groups, a new reader of such a job is refused, unless it has a group, or a public job has the same result. A reader that an earlier release took is left as it is, since volunteers have had it already.

**Cost.** The reader of a public job that was deleted so must run that job again, or have a group.

**Test.** `TestASourceThatHasLostItsGroupIsNotTakenForAPublicOne`, in `internal/pool`.
