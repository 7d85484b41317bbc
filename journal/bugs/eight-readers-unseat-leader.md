# Eight reads of the largest outputs unseated the leader

**Found** by [earlier work](../closing-runs.md), and repeated by the tester of known limits, a model.

**How it showed.** Eight analysts read 64 MiB of outputs at once. The followers found the leader silent, and all eight reads failed. On three cores of a busy machine that happened in about half of the runs.

**Cause.** Go cannot interrupt a copy, or the clearing of a slice that grows. Each read did both to tens of MiB of fresh memory, which took up to 0.2 s in a trace. A collection waits for each such goroutine, and so kept the heartbeats from every core.

**Fix.** A value's parts are joined one at a time, with a yield after each. A large table is allocated with `make`, which clears in pieces. `bytes.Join` was tried first, and failed two runs of five: its loop is nearly always inside a copy. In two traces after the fix, the leader's ticks were never more than 67 ms apart.

**Cost.** None that was measured. The parts are held until they are joined.

**Test.** `TestOthersRunWhileALargeValueIsRead`, in `internal/keeper`. The change to tables has only the script.
