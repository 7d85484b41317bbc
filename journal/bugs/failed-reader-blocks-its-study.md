# A failed reader blocked its study

**Found by** a tester, a model. The fix that keeps a job from going on with unshared files caused it.

**How it showed.** An earlier run's job had read a colleague's files, and failed. Once those were unshared, the whole study could be neither resumed nor stopped.

**Cause.** `checkMayResume` asked about every member with kept shards.

**Fix.** It asks only about those that the command may run.

**Cost.** None.

**Test.** `TestAnEarlierRunsFailedReaderOfUnsharedFilesHoldsNoStudyUp`, in `internal/api`.
