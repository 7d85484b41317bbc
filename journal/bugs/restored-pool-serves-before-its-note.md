# A restored pool served before it had noted its epoch

**Found by** CI, in which `TestAnEmptiedCoordinatorDoesNotJoinThePoolThatARestoreReplaced` failed now and then. A reviewer, a model, saw it fail 18 times in 360 on busy cores, on 0.6.0.

**How it showed.** A coordinator that was stopped and emptied just after a restore joined the pool that the restore had replaced.

**Cause.** `members.toml` was written at the next tick, on a lane whose work a stop drops. Nothing waited for it.

**Fix.** A leader starts to serve, and a follower counts as ready, only once its note names its group and its epoch. A coordinator that stops writes what it has yet to note.

**Cost.** A new or restored pool serves one tick and one synced write later.

**Tests.** `TestAMemberServesOnlyOnceItHasNotedItsGroup` and `TestAMemberNotesTheLastChangeAsItStops`.
