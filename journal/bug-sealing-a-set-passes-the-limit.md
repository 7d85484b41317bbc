# Sealing a set passes the limit

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** Sealing studies or sweeps can run more of one analyst's jobs than the limit of 1,000.

**Cause.** `sealJob` in `internal/api/control.go` asks `checkOpenJobs` for room for one job, even if the id is a set's.

**Test.** `scenarios/known-bug-sealing-a-set-passes-the-limit.py` is expected to fail.
