# Old client's variants miss the set's terms

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** Variants that the program of release 0.5.0 adds to a sweep are neither paused nor shared with it.

**Cause.** `submit` in `internal/pool/ledger/submit.go` calls `gatherByLabels` only after the job has been made and started, so it passes neither `Placed` nor `settingsIn`. `gatherByLabels` also never sets `MoreToCome`, without which `settingsIn` passes no pause on.

**Test.** `scenarios/known-bug-old-clients-variants-miss-the-sets-terms.py` is expected to fail.
