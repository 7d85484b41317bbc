# A restore revives old tokens

Part of this bug is open.

**Found by** a model, in reading what [a fix](restore-revives-revoked-tokens.md) had left.

**How it showed.** A backup from release 0.6.0 brought back a token that this release had replaced, though the pool and its gateways had been upgraded since.

**Cause.** That release kept no former tokens, so none was in the list.

**Fix.** Such a token gets its [stamp](../token-stamps.md) from the audit log. Rules before version 4 did not log a new token as such.

**What stays.** If no gateway or keeper survives, nothing in the pool knows of a revocation since the backup, and the token works again. A copy in the bucket or beside an operator's config would narrow that, and was not tried.

**Tests.** `TestNoOrderOfRestoresRevivesAnEndedSecretOrDropsTheNewest` starts under the earlier rules. `TestKnownBug_restore_revives_old_tokens`, in `internal/node`, fails on what stays.
