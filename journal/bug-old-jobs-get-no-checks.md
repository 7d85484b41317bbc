# Old jobs get no checks

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](third-votes.md).

**How it shows.** Jobs whose votes release 0.5.0 had archived never get a third vote.

**Cause.** Their archives do not say which votes confirmed which. A study that 0.5.0 screened [shares no dispute](bug-screened-study-shares-no-dispute.md) either, which the test does not show.

**A fix to try.** Check every archived block that has only two backers.

**Test.** `TestKnownBug_old_jobs_get_no_checks`, in `internal/pool`, is expected to fail.
