# Draft runs on outside the group

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** After `pool.group` is set, volunteers outside the group still run a study's interrupted draft.

**Cause.** `studyRun.draft` in `cmd/tidepool/flood.go` gives the draft the folder draft/, and so a set of its own. `Pool.open` in `models/flood/pool.go` tells the pool of the new group only for the set that it is running, so neither set ever hears of the other's group.

**Test.** `scenarios/known-bug-draft-runs-on-outside-the-group.py` is expected to fail.
