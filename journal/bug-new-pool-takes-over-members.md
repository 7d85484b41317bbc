# New pool takes over members

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-join-takes-two-pools-for-one.md).

**How it shows.** With `web-pki`, another pool at the same address takes over a machine that is given its invitation.

**Cause.** Pools are told apart by their pins, and `web-pki` equals itself.

**A fix to try.** Put the pool's identity in such invitations too.

**Test.** `TestKnownBug_new_pool_takes_over_members`, in `internal/agent/volunteer`, is expected to fail.
