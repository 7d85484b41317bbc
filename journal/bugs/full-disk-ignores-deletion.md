# Another program took the ballast

**Found** by earlier work on full disks, and shown by the tester of known limits.

**How it showed.** A program went on filling the disks while the pool logged small changes. The ballast was gone within 30 s, and `job delete` stopped working.

**Cause.** Each small write deleted a whole slice, and the other program took the rest of it. The store's flushes took slices too.

**Fix.** The log allocates a released slice to its own file at once. A running store may take only half of the slices.

**Cost.** A store on a full disk waits sooner. Once the log has written its half, it waits too.

**Test.** `TestNeitherTheStoreNorAnotherProgramTakesTheLogsBallast`, in `internal/replica`.
