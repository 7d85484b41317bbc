# Emptied founders started a pool beside the restored one

**Found** by the tester of the operator's tools.

**How it showed.** A pool of three had grown to five, and was restored on the fourth. The first three started first, and founded an empty pool that `doctor` called well.

**Cause.** As in [the second founding](first-coordinator-founds-again.md): their settings knew only each other.

**Fix.** The same. They have noted that there is a pool, so they wait for the restored coordinator to admit them.

**Cost.** None beyond that fix's.

**Test.** `TestEmptiedFoundersWaitForARestoreOnAnAddedCoordinator`, in `internal/node`.
