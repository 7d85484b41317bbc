# A second restore revives a token

**Found by** a tester, a model, in attacking [the fix for revocations](bug-restore-revives-revoked-tokens.md). This bug is open.

**How it shows.** If an older backup is restored and then a newer one, a revoked token of an account that only the newer has works again.

**Cause.** `CommandsToRepeat` skips accounts that the ledger lacks, and the gateway then gives up its list for the shorter one.

**A fix to try.** Carry those accounts along in the pool's own list.

**Test.** `scenarios/known-bug-second-restore-revives-a-token.py` is expected to fail.
