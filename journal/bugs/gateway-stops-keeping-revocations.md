# A gateway stops keeping revocations

**Found by** a tester, a model, in attacking [the fix for revocations](restore-revives-revoked-tokens.md). No release had it.

**How it showed.** If a restore is abandoned for the old data, a gateway notes no more revocations until its `revoked.v1` is deleted, so the next restore undoes them.

**Cause.** That file has the abandoned epoch's list, which the pool neither heeds nor replaces.

**Fix.** A leader heeds [a list of any epoch](../token-stamps.md), and then gives its own.

**Cost.** What was revoked or replaced in the abandoned restore is so in the old data too.

**Test.** `TestAGatewayKeepsRevocationsAfterARestoreIsAbandoned`.
