# A revoked gateway that still ran kept the old keys in force

**Found by** a tester of the operator's tools, a model, on this release's code. The fix for [new keys that never arrived](new-keys-never-arrive.md) caused it.

**How it showed.** A gateway's host was out of the operator's hands. They revoked it and replaced the keys, and `--finish` was refused for as long as it ran.

**Cause.** The leader listed every node that called, also one that it then refused.

**Fix.** It leaves out revoked ones. `--finish` also ignores a gateway or keeper that the operator's plan lacks, since a thief of the old key can make up names. One that takes a planned name is ended by revoking that.

**Cost.** None.

**Test.** `TestNoRevokedOrMadeUpGatewayKeepsTheOldKeysInForce`.
