# A restore drops a reissued token

**Found by** a tester, a model, in attacking [the fix for revocations](bug-restore-revives-revoked-tokens.md). This bug is open.

**How it shows.** A token that an analyst got after a revocation may not work after a restore, and must be given out again.

**Cause.** `changesRevocations` is false when an account with no token gets one, so the leader's list stays as it was.

**A fix to try.** Count that as a change.

**Test.** `scenarios/known-bug-restore-drops-a-reissued-token.py` is expected to fail.
