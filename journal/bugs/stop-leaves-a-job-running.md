# A set's stop succeeded, and left a job running

**Found by** `TestLives`, after a reviewer, a model, had noted that `stopSet` drops the errors of its steps.

**How it showed.** `stop --shards N` on a set reported success, and an earlier job of the set went on to all its shards. That took one of these:

- A study's job was being sealed inside a group that the study had been given later. If that job was current, it was instead cancelled and run again.
- A sweep's variant was being run again after one stop, and another job had taken its place since.
- A variant was extended twice, and the newer extension was cancelled, or had failed. [An earlier fix](sweep-stop-cancels-only-extension.md) had left the older one running, so as not to lose its work.
- A variant's extension had another group than its current job, since the sweep had been given one in between. That was seed 4104.
- A cancelled study's earlier job had been asked to seal.

**Cause.** The plan left each of them out, so no error was dropped. A sweep's plan began at each live current job, and found only those that were like it. A study's passed over an earlier job that it could not cut.

**Fix** (`ledger/stop.go`, `ledger/setstop.go`). From version 6 of the rules, both kinds of set end their plan with one pass over all the running jobs that it lacks. Each is cut, or cancelled if it would keep no shard of its own. If one cannot be cut, the stop is refused.

At first that pass also took a variant whose newest job was cancelled. A tester, a model, showed that it then kept the wrong extension's work, or left the variant with no job, and did not count it as the slowest. Such a variant is now planned by its newest running job, as any other is by its current one.

Two kinds of job go on, as the manual says: one that another rests on, and a screened variant that an earlier stop has replaced and that has been asked to seal since. A repeated stop must not undo that seal.

**Cost.** None. A variant whose newest extension was cancelled now gets the older one's first shards as its current job.

**The dropped errors.** A step can still be refused if an earlier one has caught a voter, and so ended that member. It then shows as failed.

**Tests.** `TestACancelledExtensionChangesNothingInASweepsStop`, `TestAStopReachesAnExtensionOfAnotherGroupThanTheCurrentJob` and `TestAStopThatCannotCutAnEarlierJobIsRefused` failed without the fix.
`TestLives` holds that a stop which succeeds has cut every job but those two kinds.
