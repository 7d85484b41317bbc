# Restore revives revoked tokens

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A restore brings back the tokens that were revoked since the backup, and lifts the later bans.

**Cause.** A revocation is only an entry of the ledger. No gateway keeps it, so `internal/node/recover.go` has nothing to apply again.

**Test.** `scenarios/known-bug-restore-revives-revoked-tokens.py` is expected to fail.
