# A changed study left jobs running outside its new group

**Found by** a tester of [the first fix](study-runs-on-outside-its-group.md).

**How it showed.** A study was run and interrupted, its buildings were corrected, and it was run and interrupted again. Then it got a `pool.group`. Only the second run's jobs were cancelled, and volunteers in no group computed the first run's.

**Cause.** Each submission overwrote its folder's `job.id`, so only the last job was known.

**First fix.** `job.id` listed every job that the folder had made, and a run with a group looked at them all. But a job was noted only when the pool answered. If the run ended before that, the job was not known and ran on.

**Fix.** The study is [a set in the pool](../sets-of-jobs.md), whose key is on disk before the first request. The entry that gives the set a group cancels its unfinished jobs outside that group.

**Test.** `TestAGroupWithdrawsTheJobsOfEveryEarlierVersionOfAStudy` runs on a real pool, and removes each job's folder after each interrupted run, so that no note of an answer can help.
