# Earlier run's job takes the place

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** Stopping or extending a job of a study's earlier run makes it the current one, so the study can be called sealed though its real job is not.

**Cause.** `stopBy` in `internal/pool/ledger/stop.go` and `start` in `submit.go` call `takePlace` for the new job without asking whether the job that it comes from is in the latest run.

**Test.** `scenarios/known-bug-earlier-runs-job-takes-the-place.py` is expected to fail.
