# An older client saved a failed job's sums

A tester, a model, found this in 0.6.0. `outputs --tables` of 0.5.0 saved the sums of a failed job's first shards, with no warning.

**Cause.** [The API gave them to every caller](python-example-passes-a-failed-job.md).

**Fix.** They go only to a caller who asks. Today's `outputs` asks, warns, saves them and then exits with 1, so that no script goes on with them. 0.6.0's `outputs` no longer shows them.

**Test.** `TestOneBadShardLosesNoOther`.
