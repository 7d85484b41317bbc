# Cancelled set takes more jobs

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A paused or cancelled study takes and runs further jobs, once each of its places has had one.

**Cause.** `closeSet` in `internal/pool/ledger/setcontrol.go` sets `CutShort` only while `MoreToCome` is set. That is cleared once each place has had a job, or the set is marked complete, though `Placed` goes on taking jobs.

**Test.** `scenarios/known-bug-cancelled-set-takes-more-jobs.py` is expected to fail.
