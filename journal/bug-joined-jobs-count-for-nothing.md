# Joined jobs count for nothing

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** Jobs that join a set through the API's `jobs` are neither sealed nor shared with it, and the set shows as cancelled.

**Cause.** `openSet` in `internal/pool/ledger/sets.go` only sets `Order.Set`. The job gets no place, so it is never current, and `sealSet` and `setView.state` look only at current jobs. Nor does it get the set's settings, as `settingsIn` gives a new job.

**Test.** `scenarios/known-bug-joined-jobs-count-for-nothing.py` is expected to fail.
