# A restore that was given up was never halted

**Found by** a tester, a model, in attacking [an earlier fix](bug-halted-pool-is-ready.md).

**How it shows.** The operator chose the old pool with `pool new-epoch`. The restored one was started again, and confirmed jobs too.

**Cause.** It called the chosen pool, which did not answer.

**Fix.** A leader tells any such caller of an earlier generation that it has been replaced.

**Cost.** None.

**Test.** `TestARestoreThatWasGivenUpHaltsOnceItCalls`, in `internal/node`.
