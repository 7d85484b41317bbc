# After a restore in a half-upgraded pool, an emptied coordinator could not rejoin

**Found by** the tester of [the fix for drills](emptied-coordinator-joins-drill.md), which caused it.

**How it showed.** The pool was restored while two coordinators still ran 0.4.0. When the third later lost its disk, it took their group for the one from before the restore. That happened in two runs of five.

**Cause.** 0.4.0 drops the time of the restore from the roster that it stores.

**Fix.** A coordinator's note has the id of its group, which it never shuns.

**Cost.** None.

**Test.** `TestAnEmptiedMemberRejoinsItsOwnGroupThoughThatTellsOfNoTimeline`, in `internal/replica`, and the tester's script.
