# A new epoch lets a revoked token in

**Found by** a tester, a model, in attacking [the fix for revocations](bug-restore-revives-revoked-tokens.md). This bug is open.

**How it shows.** After a rollback, a revoked token works for a moment after `pool new-epoch`, unless you have revoked it again first.

**Cause.** The halt ends before a gateway has had the pool repeat its revocations. A gateway holds requests back for a new term, but not for a new epoch.

**A fix to try.** Repeat them while the pool is still halted.

**Test.** `scenarios/known-bug-new-epoch-lets-a-revoked-token-in.py` is expected to fail.
