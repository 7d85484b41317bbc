# A returning coordinator was blamed for a wrong value

**Found** by the tester that recorded clients' requests, a model. Only the name was left, so what follows may not be the race that it saw.

**How it showed.** Only in a test. On real processes of 0.4.0, 25 returns of a follower under jobs of small values, 13 of them by snapshot, did not show it.

**Cause.** A coordinator does a keeper's task once it has applied the entry that the task names. A snapshot counted as applied once the log named it, which is before the store is swapped. A task in between read the old store, missed its values, and so had the coordinator named for faulty memory.

**Fix.** A snapshot counts as applied only once it is loaded.

**Cost.** None.

**Test.** `TestASnapshotCountsAsAppliedOnlyOnceTheStoreShowsIt`, in `internal/replica`.
