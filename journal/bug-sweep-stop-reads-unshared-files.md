# Sweep stop reads unshared files

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** `sweep stop` makes and seals new jobs from files that are no longer shared.

**Cause.** `stopSet` in `internal/api/sets.go` books room for the variants that are run again shorter, but does not call `checkMayReadFiles` as `letIn` does for any other new job. Nor does `ledger.runAgainShorter` check.

**Test.** `scenarios/known-bug-sweep-stop-reads-unshared-files.py` is expected to fail.
