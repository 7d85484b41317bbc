# A wrong sealed result crashed a study

**Found** by rerunning the script for [disputed studies](dispute-takes-many-runs.md), whose first machines all share one fault. A new kernel gave that fault other shards.

**How it showed.** `flood run` panicked with an index out of range. With other shards it had gone on, with rows out of step.

**Cause.** The fault adds a row to an output. Only `flood verify` counted the rows.

**Fix.** Every run counts them, stops with the job's name, and computes that job afresh the next time.

That first left out the record jobs, the years' draws and fast mode's rare years, as a tester read in the code. They are now counted too.

**Cost.** None. That script's first run now stops, so it no longer reaches its disputes unless it lets that run fail.

**Test.** `TestAResultWithOtherRowsThanItsKernelWritesStopsTheStudy` and `TestTheRowsOfEveryJobAreCounted`.
