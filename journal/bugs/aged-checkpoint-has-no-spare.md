# An aged checkpoint had no spare

**Found by** a tester, a model, in attacking [an earlier fix](damaged-record-voids-a-store.md).

**How it shows.** After about 14 changes of leader, one bad bit made a store useless again.

**Cause.** The checkpoint had passed 1 KiB, and so lay in a blob file. Those had no parity.

**Fix.** They have it too.

**Cost.** A whole store now takes a sixteenth more room, and each new file is read back once from the system's cache.

**Test.** `TestAStoppedStoreLosesNothingToARunOfDamageInAnyFile`, in `internal/replica/kv`.
