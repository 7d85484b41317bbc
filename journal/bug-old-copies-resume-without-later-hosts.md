# Old copies resume without later hosts

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-moved-pool-waits-for-retired-hosts.md).

**How it shows.** If all coordinators are set up afresh on copies of their data from before the pool grew, they go on without the later coordinators and their writes.

**Cause.** A copy with no `members.toml` takes its peers for the whole pool. `added.toml` names the later hosts, but cannot tell them from retired ones.

**A fix to try.** Mark retired hosts in `added.toml`, and have copies wait for every other host in it.

**Test.** `TestKnownBug_old_copies_resume_without_later_hosts`, in `internal/replica`, is expected to fail.
