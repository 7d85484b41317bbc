# A missing blob file voided a store

**Found by** a tester, a model, in attacking [an earlier fix](damaged-record-voids-a-store.md).

**How it shows.** A restore refused a whole store that lacked one file of values.

**Cause.** It opened the store as strictly as a coordinator does.

**Fix.** A missing file counts as one that was cut short. A small one is made again from its spare.

**Cost.** None.

**Test.** `TestAMissingFileCostsAtMostItsOwnValues`, in `internal/replica/kv`.
