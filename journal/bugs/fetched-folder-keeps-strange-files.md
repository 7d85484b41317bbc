# A checked folder held another job's files

A tester, a model, found this in 0.6.0. After a fetch of 40 files into a folder that had 60, the old job's last 20 passed for the new job's. A killed fetch also left its drafts for good.

**Cause.** The commands never listed the folder.

**Fix.** `compute.PrepareFolder` serves `outputs`, `run` and `replay`. It removes drafts, and refuses a folder that has a file beyond the job's last shard, before anything is written.

**Test.** `overwrite.txtar`.

Deleting those files was rejected, since a trial of ten shards would then destroy a whole run's files.
