# A new pool takes over members

**Found by** a reviewer, a model, in reading [an earlier record](join-takes-two-pools-for-one.md).

**How it showed.** With `web-pki`, another pool at the same address took over a machine that was given its invitation.

**Cause.** Pools were told apart by their pins, and `web-pki` equals itself.

**Fix.** An invitation's secret ends with four bytes that follow from the pool's first keys. A machine keeps those that it joined with. Earlier agents take the longer secret as it is, whereas they would refuse a new field. A machine that joined with an earlier release takes the mark from the first gateway that welcomes it without an invitation.

**Cost.** An invitation is about seven letters longer.

**Second fix.** A machine that joined with an earlier release has no mark until it has been in its pool with release 0.7.0 on both sides, and such a release's invitation has none. If either lacks it, the machine first connects without the invitation, and refuses a pool that does not know its key. It skips that for the very invitation that it joined with.

**Cost of that.** Its pool must then be up when it is given another invitation. If a restore has made its own pool forget it, its volunteer must `leave` first.

**Tests.** `TestAnotherPoolAtTheSameProxyTakesOverNoMember`, `TestAnotherPoolTakesOverNoMemberThatLacksItsPoolsMark` and `TestAnEarlierReleasesMemberLearnsItsPoolsMark`, in `internal/agent/volunteer`.
