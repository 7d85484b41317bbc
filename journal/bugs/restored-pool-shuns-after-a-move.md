# An emptied coordinator shunned its own restored pool once a peer had moved

**Found by** the tester of [the fix for drills](emptied-coordinator-joins-drill.md), which caused it.

**How it showed.** A pool was restored in place. Later c3 lost its disk, and c2 got a new address. c3 then took the pool for a copy that left c2 out, and waited for ever.

**Cause.** It judged the restore again, by addresses that had changed since, though it had been a member of that very group.

**Fix.** Its note has the id of its group, which it never shuns.

**Cost.** None.

**Test.** `TestAnEmptiedCoordinatorRejoinsARestoredPoolInWhichAPeerHasMoved`, in `internal/node`, and the tester's script.
