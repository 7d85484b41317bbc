# A new epoch lets a revoked token in

**Found by** a tester, a model, in attacking [the fix for revocations](restore-revives-revoked-tokens.md). No release had it.

**How it showed.** After a rollback, a revoked token works for a moment after `pool new-epoch`, unless you have revoked it again first.

**Cause.** The halt ends before a gateway has had the pool repeat its revocations. A gateway holds requests back for a new term, but not for a new epoch.

**Fix.** A leader heeds [any list that its history lacks](../token-stamps.md), in a halt too.

**Cost.** A halted pool tells the holder of such a token that it is revoked, and not that the pool was rolled back.

**Test.** `TestAHaltedPoolRepeatsRevocationsBeforeItsNewEpoch`.
