# A stop misses a study's earlier job

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it shows.** `stop` of a study leaves the jobs of an interrupted, earlier run going at their full length.

**Cause.** It went through the current jobs only.

**Fix.** It cuts the other running jobs too, and cancels one that has no shard of its own to keep. None of them becomes current.

**Cost.** None.

**Test.** `TestAStopReachesTheJobsOfAStudysEarlierRuns`, in `internal/pool`.
