# A slow handshake let a revoked token in

**Found by** a tester, a model.

**How it shows.** After a restore and one TLS handshake of over 2 s, a gateway served before it had shown its revocations.

**Cause.** It waited for a slow answer, but took a slow dial or handshake for a failure.

**Fix.** It tries again after any timeout.

**Cost.** A gateway does not follow a leader to which new connections hang.

**Test.** `TestAWitnessWaitsForALeaderWhoseHandshakesAreSlowOrCut`, in `internal/peer`.
