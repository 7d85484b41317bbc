# A new pool takes over members

Part of this bug is open.

**Found by** a reviewer, a model, in reading [an earlier record](join-takes-two-pools-for-one.md).

**How it showed.** With `web-pki`, another pool at the same address took over a machine that was given its invitation.

**Cause.** Pools were told apart by their pins, and `web-pki` equals itself.

**Fix.** An invitation's secret ends with four bytes that follow from the pool's first keys. A machine keeps those that it joined with. Earlier agents take the longer secret as it is, whereas they would refuse a new field. A machine that joined with an earlier release takes the mark from the first gateway that welcomes it without an invitation.

**Cost.** An invitation is about seven letters longer.

**What stays.** A machine that joined with an earlier release has no mark until it has been in its pool with release 0.7.0 on both sides. Asking whether the pool knows its key would shut it out of its own pool after a restore.

**Tests.** `TestAnotherPoolAtTheSameProxyTakesOverNoMember` and `TestAnEarlierReleasesMemberLearnsItsPoolsMark`, in `internal/agent/volunteer`. `TestKnownBug_new_pool_takes_over_members` fails on what stays.
