# Lost files of a screened job never return

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A screened job's lost files are never made again if one of its sums is lost too.

**Cause.** `startMender` in `internal/pool/ledger/mending.go` has the mender inherit every page whose files are whole, even if that page's value is lost, and no run can bring an inherited value back. It has also closed the screened job, which until then could have run that block again.

**Test.** `scenarios/known-bug-lost-files-of-a-screened-job-never-return.py` is expected to fail.
