# `join` took two pools behind proxies for one

**Found by** a tester, a model.

**How it showed.** A member of one pool with `web-pki` ran `join` with the invitation of another. It moved there with the same key, and neither its volunteer nor the first pool was told.

**Cause.** Pools were told apart by their pins, and `web-pki` equals itself.

**Fix.** If such an invitation has no address that the member knows, the member first connects without it. Only a pool that knows the key is its own. The next connection has the same instance, so that it does not pass for a clone of the first.

A member with a pin still refuses its own pool's `web-pki` invitation, and the reverse: any host can claim to know a key, so that would give up the pin. The message now says to ask for the other kind.

**Cost.** At a new address, the pool must be up when the member first uses the invitation. If the pool has both moved and forgotten the machine, the volunteer must `leave` first. A new pool at the old one's address still takes over its members that are given its invitation.

**Test.** `TestAMemberTellsItsPoolFromAnotherWhenBothAreBehindProxies` and `TestJoiningTrustsOnlyThePinnedPool`, in `internal/agent/volunteer`.
