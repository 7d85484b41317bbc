# A waiting job advised a seal that was refused

**Found by** a tester, a model, as a lead.

**How it showed.** A job waited for a screened source, and its status advised `tidepool seal`. That source read a colleague's files, which were no longer shared, so the seal was refused.

**Cause.** The advice did not ask what the command asks.

**Fix** (`awaitedSeal`, in `api/jobs.go`). It now asks `checkMayGoOn`, and gives that cause. The job goes on waiting, since the files may be shared again.

**Cost.** None.

**Test.** `TestAWaitingJobAdvisesNoSealThatWouldBeRefused`, in `internal/api`, failed without the fix.
