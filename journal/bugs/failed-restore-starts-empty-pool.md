# A failed restore left a folder that founded an empty pool

**Found** by the tester of the operator's tools.

**How it showed.** A restore from a backup that was cut short failed, and the guide's next step started an empty pool.

**Cause.** Clearing up after the failure also removed the mark `RESTORING`. A backup that could not even be opened never set it.

**Fix.** The mark is set before the backup is opened, and only a restore that succeeds removes it.

**Cost.** After a mistyped file name, the restore must be run again or the folder emptied.

**Test.** `TestNoCoordinatorStartsAfterAFailedRestore` in `internal/node`, and `TestARestoreThatWasKilledAtAnyPointCanBeRunAgain` in `internal/replica`.
