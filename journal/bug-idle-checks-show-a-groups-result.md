# Idle checks show a group's result

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** Idle checks give a group's result to outsiders, through a job of release 0.5.0 that read it and named no group.

**Cause.** `withinSourcesGroup` in `internal/pool/ledger/keptinputs.go` acts only on a new submission. `raiseRules` (`version.go`) gives a stored reader no group, while its `migratePairs` (`pairs.go`) queues that reader for idle checks, which go by `Order.Group` alone.

**Test.** `scenarios/known-bug-idle-checks-show-a-groups-result.py` is expected to fail.
