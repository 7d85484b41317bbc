# A malformed filter was ignored

A tester, a model, found this in 0.6.0. `GET /jobs?label=10%` listed every job.

**Cause.** `URL.Query` drops a pair that it cannot read, and `Get` all but a name's first value.

**Fix.** Every call refuses a query that is malformed or repeats a name.

**Test.** `TestARequestThatCouldBeMisreadIsRefused`.
