# A restart let a replaced pool raise its epoch

**Found by** a tester, a model, in attacking [an earlier fix](halted-pool-is-ready.md).

**How it shows.** `pool new-epoch` was taken just after a restart, though the restored pool ran.

**Cause.** Only the leader's memory had that pool's calls.

**Fix.** A pool that has halted as replaced also refuses for ten seconds after its leader's start.

**Cost.** The operator may have to repeat the command.

**Test.** `TestARestoredPoolHaltsTheOneThatItReplaced`, in `internal/node`.
