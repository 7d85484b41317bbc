# A second restore revives a token

**Found by** a tester, a model, in attacking [the fix for revocations](restore-revives-revoked-tokens.md). No release had it.

**How it showed.** If an older backup is restored and then a newer one, a revoked token of an account that only the newer has works again.

**Cause.** `CommandsToRepeat` skips accounts that the ledger lacks, and the gateway then gives up its list for the shorter one.

**Fix.** The ledger carries the tokens and revoked invitations that it has no record for, so its list never gets shorter. See [the rule](../token-stamps.md).

**Cost.** About 50 bytes for each, and one more line in the audit log.

**Test.** `TestASecondRestoreKeepsWhatTheFirstHadNoAccountFor`, and the seeded `TestNoOrderOfRestoresRevivesAnEndedSecretOrDropsTheNewest`.
