# Shrunk pool waits three days

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-few-owners-make-a-quorum.md).

**How it shows.** If all but two owners vanish without `leave`, jobs wait for three days, and each new leader starts that count again.

**Cause.** Only the leader's memory says when an owner was last seen.

**A fix to try.** Log each owner's last day of presence.

**Test.** `TestKnownBug_shrunk_pool_waits_three_days`, in `internal/pool`, is expected to fail.
