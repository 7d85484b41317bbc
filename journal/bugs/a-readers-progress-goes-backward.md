# A set's progress went backward for a reader of some of its jobs

**Found by** a reviewer, a model, in reading [the fix for its analyst](a-studys-progress-goes-backward.md).

**How it showed.** The figure fell when a job was added, or one of theirs was replaced, sealed or deleted.

**Cause.** A set held only the figure for all of its jobs.

**Fix.** It holds one for each reader too, [even as more jobs are shared](readers-progress-still-falls.md). To show all readers the whole set's figure would have told them of jobs that are not shared.

**Cost.** A job that is added reads its set's current jobs once more for each reader.

**Test.** `TestProgressDoesNotFallForAReaderOfSomeJobs`, in `internal/pool`.
