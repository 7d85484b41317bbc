# A sweep's stop passes over an extension that has ended

This bug is open, and no fix has been tried.

**Found by** a tester of [the fix for replaced extensions](stop-leaves-a-job-running.md), a model. It is older than that fix.

**How it shows.** A variant has been extended twice.

- The newer extension has failed late, and the older is unfinished and has done little. `sweep stop --shards N` cuts the older, and so runs shards again that the failed one has. That one keeps them, and `stop` on it seals them.
- The older is sealed, and the newer was cancelled. The stop leaves the variant cancelled. If you delete the cancelled job first, it takes the sealed one.

**Cause.** `jobsToCut` and `planCut`, in `ledger/setstop.go`, look only among a variant's running jobs if its current one has no result.

**A fix to try.** Let a failed job that has kept enough shards compete with the running ones, and let a sealed one stand in for a cancelled one.

**Test.** `TestKnownBug_sweep_stop_passes_over_an_ended_extension`, in `internal/pool`, shows both, and is expected to fail.
