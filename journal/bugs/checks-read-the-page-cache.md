# The checks of a disk read the system's cache

**Found by** a reviewer, a model, in reading [an earlier record](../damage-keeps-its-vote.md).

**How it showed.** A check of a file that had just been written read no sector of the disk, so it could not find a bad one.

**Cause.** The system answered from its cache.

**Fix.** On Linux, the checks of the log, the store and the objects drop each file from the cache first. Other systems have no such call. Direct reads would need aligned buffers inside Pebble.

**Cost.** Each check now reads all its bytes from the disk.

**Test.** `TestACheckReadsTheDiskAndNotTheCache`, in `internal/replica/wal`.
