# A set's stop succeeded, and left a job running

A part of this bug is open.

**Found by** `TestLives`, after a reviewer, a model, had noted that `stopSet` drops the errors of its steps.

**How it showed.** `stop --shards N` on a set reported success, and an earlier job of the set went on to all its shards. That took one of two things:

- A study's job was being sealed inside a group that the study had been given later. If that job was current, it was instead cancelled and run again.
- A sweep's variant was being run again after one stop, and another job had taken its place since.

**Cause.** The plan left both out, so no error was dropped there. It took the first for a job outside its group, and the second for a screened job that is being sealed.

**Fix** (`ledger/stop.go`, `ledger/setstop.go`). From version 6 of the rules, both are cut. That costs nothing.

**The dropped errors.** A step can still be refused if an earlier one has caught a voter, and so ended that member. It then shows as failed.

**What stays.** In one life of 5,000, a sweep's stop at 2 shards succeeds, and an extension that is no longer current goes on to all of its 9. We have not traced that. The likeliest cause is that `lengthsOf` leaves out a job whose assurance or group differs from the current one's. `TestKnownBug_stop_leaves_a_job_running` plays that life, and is expected to fail.

**Test.** `TestLives` holds that a stop which succeeds has cut every job that no other rests on. It excepts a sweep's earlier job that is being sealed, which is left to that on purpose.
