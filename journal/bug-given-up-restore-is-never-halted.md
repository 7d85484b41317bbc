# A restore that was given up was never halted

This bug is open.

**Found by** a tester, a model, in attacking [an earlier fix](bug-halted-pool-is-ready.md).

**How it shows.** The operator chose the old pool with `pool new-epoch`. The restored one was started again, and confirmed jobs too.

**Cause.** It called the chosen pool, which did not answer.

**What was tried.** A leader told any caller of an earlier generation that it had been replaced. A tester showed that a stale pool then halts its own restore, if it had gone two generations past the backup. So that was taken back. Nor did it help if the old pool got its new epoch before it had heard the restore, since both are then of one generation.

**A fix to try.** Have a new epoch record which restore it gives up, and answer only that one.

**Test.** `TestKnownBug_given_up_restore_is_never_halted`, in `internal/node`, is expected to fail.
