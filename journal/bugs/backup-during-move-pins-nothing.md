# A backup during a move to a bucket pinned nothing on the followers

**Found by** a tester, as a lead from reading. A test of three stores then showed it.

**How it showed.** The leader had the bucket, and the followers did not yet. An object that only their disks held was dropped during a backup, and they deleted it. The backup would have called it lost.

**Cause.** A leader with a bucket asked nobody to pin, since only a leader deletes there.

**Fix.** It always asks.

**Cost.** With a bucket too, a backup starts up to 2 s later while a coordinator is frozen.

**Test.** `TestABackupPinsTheDisksThatHaveYetToMoveToTheBucket`, in `internal/objects`.
