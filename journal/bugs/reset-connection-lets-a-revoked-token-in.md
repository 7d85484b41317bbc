# A reset connection let a revoked token in

**Found by** a tester, a model, in attacking [an earlier fix](slow-handshake-lets-a-revoked-token-in.md).

**How it shows.** After a restore and one closed connection, a gateway served before it had shown its revocations.

**Cause.** It tried again only after a timeout.

**Fix.** It tries until the leader answers, or its port is closed.

**Cost.** None.

**Test.** `TestAWitnessWaitsForALeaderWhoseHandshakesAreSlowOrCut`, in `internal/peer`.
