# Busy pool checks nothing

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](third-votes.md).

**How it shows.** A pool that is never idle never checks its sealed jobs, so a wrong seal on two votes stays undisputed.

**Cause.** Checks are no leases, and wait until neither the fleet nor the leader has been busy for 30 s.

**A fix to try.** Give checks a fixed share of the fleet, as rechecks have.

**Test.** `TestKnownBug_busy_pool_checks_nothing`, in `internal/pool`, is expected to fail.
