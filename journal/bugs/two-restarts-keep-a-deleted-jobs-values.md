# Two restarts kept a deleted job's values

**Found by** a tester, a model, in attacking [an earlier fix](rollback-deletes-last-second-from-bucket.md).

**How it shows.** A job was deleted as soon as it was sealed. After two restarts, its values stayed in the bucket for 30 days.

**Cause.** The earlier fix. A ledger with no objects raised no floor, and the second start had forgotten the deletion.

**Fix.** The leader raises the floor past any object that it has seen dropped.

**Cost.** If the pool stops within a second of the put and does not apply the deletion again, the object still counts as one whose put was cut short.

**Test.** `TestABucketAsksForAFloorAboveWhatWasJustDropped`, in `internal/objects`, has the inventory's half. Only the tester's script has shown the leader's.
