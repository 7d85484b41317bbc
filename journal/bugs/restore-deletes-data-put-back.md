# A restore deleted data that was put back after a failed one

**Found by** the tester of [the fix for a failed restore's objects](failed-restore-keeps-its-room.md).

**How it showed.** A restore failed on a mistyped name, and left its mark. The operator moved the old files back into that folder. The coordinator said to run the restore again, which deleted them before it failed in the same way.

**Cause.** A restore took all in a marked folder for its own. This release [keeps the mark after a failure](failed-restore-starts-empty-pool.md), and clears objects too.

**Fix.** The mark names the store that its restore writes, or none. A restore that finds another store, or any data beside a mark that names none, deletes nothing. It and the coordinator both say to move that data away, or delete the mark.

**Cost.** What a killed restore of 0.4.0 has left must be moved away by hand.

**Test.** `TestNoRestoreDeletesDataThatWasPutBackAfterAFailedOne`, in `internal/node`, and the tester's script.
