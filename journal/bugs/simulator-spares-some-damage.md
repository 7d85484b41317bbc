# The simulator spared some damage

**Found by** a reviewer, a model, in reading the tests' history.

**How it showed.** The pool simulator leaves a store alone if the sound member is older than its log, and its demand that `recover` refuse was narrowed.

**Cause.** Such a pool cannot mend itself, and [waits for a restore](../../docs/storage.md#damage). Each seed of a sweep must end with a pool that works.

**Fix.** A test of its own strikes those disks. The pool must confirm nothing, and once the bits are put back it must have every write, which shows that waiting cost no file. It passed 1,000 seeds. `TestARestoreIsRefusedUntilEveryDiskIsKnownToBeEmpty` makes the demand of `recover`, and real restores from damaged folders are in `TestARestoreSavesAllThatIsSoundAndNamesTheRest`.

**Also found.** Of 2,000 seeds of the log alone, seed 1224 failed by a fault of the checker. A leader of three had a majority for a write, and was paused while the group grew to five. The checker then asked for three voices. It now goes by the group's size at the time of the request.

**Test.** `TestAPoolWhoseOnlySoundStoreIsTooOldWaitsAndSpoilsNothing`.
