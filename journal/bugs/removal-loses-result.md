# Removing a stopped coordinator could lose an object

**Found by** earlier work, which listed it as a limit; the tester `known`, a model, showed it on 0.4.0 (K1).

**How it showed.** `pool remove-coordinator` took out a stopped coordinator that had the only sound copy of a result, or one of two copies, without a word.

**Cause.** A leaver that is down cannot be asked what it holds, and was taken to hold nothing. So an object with no other copy counted as lost already, and one on half of the rest as no worse off.

**Fix.** Such a leaver may hold anything. The removal is refused until a majority of the rest have every object. `--accept-loss` gives the dead disk up, and the audit log says so.

**Cost.** A pool that has lost an object for good, or whose other disks are full, needs the flag to drop a dead coordinator.

**Test.** `TestWhichObjectsALeaverWouldStrand` and `TestAFullDiskKeepsADeadCoordinatorInThePoolUntilItsLossIsAccepted`. Both had asserted the old rule.
