# Sweep stop shows a group's result

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** `sweep stop` gives a group's result to outsiders, through a sweep of release 0.5.0 that read it and named no group.

**Cause.** `runAgainShorter` in `internal/pool/ledger/setstop.go` copies the old order's group, and does not go through `withinSourcesGroup`.

**Test.** `scenarios/known-bug-sweep-stop-shows-a-groups-result.py` is expected to fail.
