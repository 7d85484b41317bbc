# A gateway stops keeping revocations

**Found by** a tester, a model, in attacking [the fix for revocations](bug-restore-revives-revoked-tokens.md). This bug is open.

**How it shows.** If a restore is abandoned for the old data, a gateway notes no more revocations until its `revoked.v1` is deleted, so the next restore undoes them.

**Cause.** That file has the abandoned epoch's list, which the pool neither heeds nor replaces.

**A fix to try.** Drop it with `founded.v1`.

**Test.** `scenarios/known-bug-gateway-stops-keeping-revocations.py` is expected to fail.
