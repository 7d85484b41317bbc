# A failed restore left its objects on the disk

**Found by** earlier work on restores, as a lead. A backup that was cut short showed it.

**How it showed.** The store was removed, but `objects/` stayed, and took the room of the next try.

**Cause.** Only the log and the store were cleared.

**Fix.** A restore that fails deletes the objects that it wrote. Any that were there before stay, since they may be last copies. So do those of a restore that was killed, and the next try does not write them again. Objects in a bucket stay too.

**Cost.** None.

**Test.** `TestAFailedRestoreTakesBackOnlyItsOwnObjects`, in `internal/node`.
