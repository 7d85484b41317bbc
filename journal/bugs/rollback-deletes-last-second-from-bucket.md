# A rollback deletes the last second from the bucket

Part of this bug is open.

**Found by** a reviewer, a model, in reading [an earlier record](rollback-empties-the-bucket.md).

**How it showed.** A pool that was started on earlier copies of its disks deleted a later state's objects, if they were all stored in that state's last second.

**Cause.** The mark that proves a later state followed a put on a timer. And a state that ends before its floor has risen leaves no mark at all.

**Fix.** A put waits for the mark of the present floor. A pool that knows its disks to be copies also leaves `kept-NAME` for each object that is too new to have been dropped, and that it does not know. It never deletes those. Stopping all deletion would have been simpler, but then every move of a busy pool would need `pool new-epoch`.

Snapshots of whole hosts do not show as copies, but as a restart of every coordinator. So a leader that has seen no other since it started now keeps such objects too, for 30 days, under the mark `in-doubt-TIME-NAME`. They cannot stay for ever, since a deleted job's files must go.

**Cost.** The first put after the floor has risen takes one more request. After an honest move, the objects of puts that the stop had cut short stay in that epoch's folder. After a restart of all coordinators, they stay for 30 days, even if their job is deleted.

**What stays.** Hosts that go back with their memory have not restarted. If the later state's floor never rose, its objects look like those of a keeper whose work was given up, which happens daily. Keeping all of those would leave parts of many deleted jobs in the bucket. Only a write to the bucket between each commit and its answer could tell them apart, and then no status could be read while the bucket is down.

**Tests.** `TestAPutIsConfirmedOnlyOnceItsFloorIsMarked`, `TestARestartedPoolKeepsWhatALaterStateStoredUnderTheSameFloor` and `TestAnUnknownObjectGoesOnceNoLaterStateCanBeMeant`, in `internal/objects`. The second had demanded the deletion after a plain restart. `TestKnownBug_rollback_deletes_last_second_from_bucket` fails on what stays.

**What failed.** Two wider doubts were tried, and neither was kept.

| What the leader doubts at every listing | The known bug's test | Tests of `internal/objects` that then fail |
|---|---|---|
| Each unknown object at or above the floor | still fails, since the floor rises before the next listing | 1 |
| Each unknown object | passes | At least 3. An object that was dropped is no longer deleted, so a deleted job's files can stay for 30 days. |
