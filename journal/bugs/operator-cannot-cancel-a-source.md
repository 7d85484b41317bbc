# An operator could not cancel a job that another waited for

A tester, a model, found this. [A fix](../what-a-job-needs.md) caused it. The refusal told the operator to delete the other job, which only its analyst can.

**Fix.** An operator's cancellation is not refused. The other job fails, and keeps its first shards. That costs nothing.

**Tests.** `TestAnOperatorCancelsAJobThatAnotherWaitsFor` fails without the fix, and the tester's script passes.
