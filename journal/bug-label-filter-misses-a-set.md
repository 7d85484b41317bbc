# Label filter misses a set

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** `job list --label` does not find a study or a sweep by its own label.

**Cause.** With --label, `job list` asks for single jobs, and the filter (`internal/api/listing.go`) looks only at each job's own labels.

**Test.** `scenarios/known-bug-label-filter-misses-a-set.py` is expected to fail.
