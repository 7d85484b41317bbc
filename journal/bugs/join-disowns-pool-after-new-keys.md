# After new keys, `join` told a member to leave its own pool

**Found by** a tester of the pool's edges.

**How it showed.** A member that was off during `replace-keys` was told that a new invitation was another pool's.

**Cause.** `join` compared the two pins as text.

**Fix.** With a pin that it does not know, `join` makes a handshake with the invitation's gateways under each pin. If both lead to one pin, the pool is its own. If no gateway can be reached it says that it cannot tell, and advises nothing.

**Cost.** Two handshakes, only in that case.

**Test.** `TestAnInvitationFromAcrossNewKeysIsThePoolsOwn`, in both directions.
