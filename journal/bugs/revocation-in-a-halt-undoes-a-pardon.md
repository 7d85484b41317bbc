# A revocation in a halt undid a pardon

**Found by** a tester, a model, in [a fix](revocation-in-a-halt-is-not-kept.md). No release had it.

**How it showed.** A token was revoked while the pool was halted. A ban that the lost writes had lifted then came back, even on the newer disks.

**Cause.** The halted pool's list had all of its own bans.

**Fix.** It leaves out those that a list from the lost writes lacks.

**Test.** `TestARevocationInAHaltUndoesNoPardon`, in `internal/node`.
