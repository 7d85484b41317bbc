# A sweep's stop passes over an extension that has ended

This bug is fixed from version 7 of the rules.

**Found by** a tester of [the fix for replaced extensions](stop-leaves-a-job-running.md), a model. It is older than that fix.

**How it shows.** A variant has been extended twice.

- The newer extension has failed late, and the older is unfinished and has done little. `sweep stop --shards N` cuts the older, and so runs shards again that the failed one has. That one keeps them, and `stop` on it seals them.
- The older is sealed, and the newer was cancelled. The stop leaves the variant cancelled. If you delete the cancelled job first, it takes the sealed one.

**Cause.** `jobsToCut` and `planCut`, in `ledger/setstop.go`, looked only among a variant's running jobs if its current one had no result.

**Fix.** A current job that has failed competes with the running ones if it has kept enough shards, and counts towards the length that a stop chooses.
If an extension has come to nothing, the shortest sealed job that is long enough stands in for it. That one does not count towards the length, or one cancelled extension would cut the whole sweep back to its base.

**Tests.** `TestASweepsStopTakesTheWorkOfExtensionsThatHaveEnded` and `TestASweepsStopGoesByWhatAFailedExtensionHasKept`, in `internal/pool`.
