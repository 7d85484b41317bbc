# Empty sets escape the quota

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** Studies and sweeps that have no job take room outside every quota, and no list shows them.

**Cause.** `openSet` in `internal/api/sets.go` checks neither room nor any count. `listJobs` in `internal/api/listing.go` shows a set only at one of its jobs.

**Test.** `scenarios/known-bug-empty-sets-escape-the-quota.py` is expected to fail.
