# A group's stale invitation locked a member out

**Found by** a tester of the pool's edges.

**How it showed.** A member ran `join` with a group's invitation while offline, and it expired. The pool then refused the service at every start.

**Cause.** The invitation stayed on disk, the pool refuses a whole session for it, and only an agent that had the invitation on its command line dropped it.

**Fix.** An agent whose key has been welcomed before drops an invitation that the pool refuses, from memory and from disk, and connects again at once. A failed `join` also leaves a member the gateways that it had.

**Cost.** None.

**Test.** `TestAMemberGoesOnAtOnceWithoutAnInvitationThatIsRefused`, `TestAMemberThatIsTurnedAwayKeepsRunning` and `TestAFailedJoinLeavesAMemberItsGateways`.
