# A changed study left jobs running outside its new group

Fixed, but for a job whose acceptance the run never heard of.

**Found by** a tester of [the first fix](bug-study-runs-on-outside-its-group.md).

**How it showed.** A study was run and interrupted, its buildings were corrected, and it was run and interrupted again. Then it got a `pool.group`. Only the second run's jobs were cancelled, and volunteers in no group computed the first run's.

**Cause.** Each submission overwrote its folder's `job.id`, so only the last job was known.

**Fix.** `job.id` lists every job that the folder has made, and a run with a group looks at them all.

**Cost.** Each run of such a study asks once for every job that its results folder ever made.

**Still open.** A job is noted when the pool answers. If the run ends before that, and the next run is the one with the group, the job is not known and runs on.
A fix needs a note from before the submission by which the pool can find the job, such as a label for the results folder. It was not tried.

**Test.** `TestAGroupWithdrawsTheJobsOfEveryEarlierVersionOfAStudy` failed without the fix. `TestKnownBug_changed_study_runs_on_outside_its_group` shows what is open, against a mock pool.
