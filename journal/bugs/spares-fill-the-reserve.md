# A check could fill the disk with spares

**Found by** a model, in reading the code. A test showed it, and no real pool was tried.

**How it showed.** The check after an upgrade wrote [parity](../spares.md) for the whole store, however little room was left.

**Cause.** `renewParity` expected such a write to fail harmlessly. But on a coordinator it spends ballast, and then waits for room.

**Fix.** It writes nothing once the disk is down to the reserve that objects leave.

**Cost.** On such a disk, files stay without a spare until a later check finds room.

**Test.** `TestACheckWritesNoSpareIntoTheLastOfTheDisk`, in `internal/replica/kv`.
