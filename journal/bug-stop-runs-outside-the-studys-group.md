# Stop runs outside the study's group

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** `stop` on a job that failed before its study got a group runs that job outside the group.

**Cause.** `checkStop` in `internal/pool/ledger/stop.go` does not ask `OutsideItsGroup` as `checkRaise` does, and `shortened` copies the old group. `openSet` cancels only jobs that are `Unfinished`, which one with `FirstShardsKept` is not.

**Test.** `scenarios/known-bug-stop-runs-outside-the-studys-group.py` is expected to fail.
