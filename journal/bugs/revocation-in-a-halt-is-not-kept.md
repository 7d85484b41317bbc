# A revocation in a halt was not kept

**Found by** a tester, a model.

**How it showed.** A token that was revoked while the pool was halted worked again after a restore, though a gateway ran throughout.

**Cause.** A halted pool gave out no list of revocations, and no receipt that would make a gateway ask for one.

**Fix.** It gives its list once an operator has added to it. Gateways and keepers compare lists at every call.

**Cost.** Each makes two more small calls a second, and a revocation in a halt takes 1.5 s.

**Test.** `TestAHaltedPoolRepeatsRevocationsBeforeItsNewEpoch`, in `internal/node`.
