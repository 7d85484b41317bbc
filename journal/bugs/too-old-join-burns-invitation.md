# A `join` that was too old used up its invitation

**Found by** a tester of the pool's edges.

**How it showed.** After `pool oldest-agent` had turned a first `join` away, the same command said that the invitation was used up.

**Cause.** The pool enrolled the key and then checked the version, and `join` deleted a new key after any lasting refusal.

**Fix.** The pool checks the version before it enrols, which helps old programs. `join` deletes the key only if the invitation itself is refused, which helps with old pools.

**Cost.** None.

**Test.** `TestAnAgentThatIsTooOldUsesUpNoInvitation` and `TestAJoinThatIsTooOldKeepsItsKey`.
