# A pool that a receipt had halted could take over after a restart

**Found by** a tester, a model.

**How it showed.** A receipt had halted a replaced pool. `pool new-epoch` was taken just after its restart, though the restored pool ran, and both then confirmed jobs.

**Cause.** `WasReplaced` went by the first reason for a halt, and a leader that has just started has yet to hear its successor.

**Fix.** A pool that has halted already still logs its successor's call. If a new epoch is taken all the same, [the successor halts](given-up-restore-is-never-halted.md).

**Cost.** The pool shows the later reason for its halt. The audit log has both.

**Test.** `TestAPoolThatAReceiptHasHaltedRemembersItsSuccessor`, in `internal/node`.
