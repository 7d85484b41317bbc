# A rollback deletes the last second from the bucket

Part of this bug is open.

**Found by** a reviewer, a model, in reading [an earlier record](bug-rollback-empties-the-bucket.md).

**How it showed.** A pool that was started on earlier copies of its disks deleted a later state's objects, if they were all stored in that state's last second.

**Cause.** The mark that proves a later state followed a put on a timer. And a state that ends before its floor has risen leaves no mark at all.

**Fix.** A put waits for the mark of the present floor. A pool that knows its disks to be copies also leaves `kept-NAME` for each object that is too new to have been dropped, and that it does not know. It never deletes those. Stopping all deletion would have been simpler, but then every move of a busy pool would need `pool new-epoch`.

**Cost.** The first put after the floor has risen takes one more request. After an honest move, the objects of puts that the stop had cut short stay in that epoch's folder.

**What stays.** Snapshots of whole running hosts do not show as copies. If the later state's floor never rose, its objects look like those of puts that a crash has cut short, which must be deleted. The fix that is left to try is a mark of the log's position, written after the commit and before each answer that promises an object. That puts a write to the bucket before every status of a sealed job in a busy pool.

**Tests.** `TestAPutIsConfirmedOnlyOnceItsFloorIsMarked` and `TestAPoolOnCopiesKeepsWhatALaterStateStoredUnderTheSameFloor`, in `internal/objects`. `TestKnownBug_rollback_deletes_last_second_from_bucket` fails on what stays.
