# A restore drops a reissued token

**Found by** a tester, a model, in attacking [the fix for revocations](restore-revives-revoked-tokens.md). No release had it.

**How it showed.** A token that an analyst got after a revocation may not work after a restore, and must be given out again.

**Cause.** `changesRevocations` is false when an account with no token gets one, so the leader's list stays as it was.

**Fix.** Every change of a token renews the list, and [the later one counts](../token-stamps.md).

**Test.** `TestASecondRestoreKeepsWhatTheFirstHadNoAccountFor`.
