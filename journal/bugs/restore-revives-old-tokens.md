# A restore revives old tokens

**Found by** a model, in reading what [a fix](restore-revives-revoked-tokens.md) had left.

**How it showed.** A backup from release 0.6.0 brought back a token that this release had replaced, though the pool and its gateways had been upgraded since.

**Cause.** That release kept no former tokens, so none was in the list.

**First fix.** Such a token got its [stamp](../token-stamps.md) from the audit log. But if no gateway or keeper survived, nothing in the pool knew of a revocation since the backup, and the token worked again.

**Fix.** A restore [ends every token](../lapsing-rights.md).

**Cost.** Every analyst needs a new config after a restore.

**Test.** `TestARestoreRevivesNoTokenThoughNoGatewaySurvives`, in `internal/node`.
