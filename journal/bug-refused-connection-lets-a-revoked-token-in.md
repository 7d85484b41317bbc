# A refused connection lets a revoked token in

**Found by** a tester, a model. This bug is open.

**How it shows.** If a restored coordinator's port refuses new connections while a gateway's link stays up, a revoked token can work for a moment.

**Cause.** `Directory.Show` takes a refused connection for a leader that has stopped, and the gateway then follows it.

**A fix to try.** Have the gateway end that link.

**Test.** `scenarios/known-bug-refused-connection-lets-a-revoked-token-in.py` is expected to fail.
