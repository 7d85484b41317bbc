# Time left is still short

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-time-left-is-too-short.md).

**How it shows.** A job of under 32 shards, or of 129 to 2,047, shows too little time left if its later shards cost more.

**Cause.** Such a job runs its shards in order, so nothing times the later ones early.

**A fix to try.** Give those sizes regions too.

**Test.** `TestKnownBug_time_left_is_still_short`, in `internal/lab/fleetsim`, is expected to fail.
