# A removal counted a damaged file as a copy

**Found by** a tester of the operator's tools, a model.

**How it showed.** A bit flipped in an object on one of three disks. The other two coordinators were removed and wiped before the daily check came to it, and a sealed job could no longer be exported.

**Cause.** A coordinator listed its files for a removal, and did not read them.

**Fix.** If only one coordinator is to stay, it first reads all its objects, and those that are damaged are copied again. If more stay, a majority of them have each object, and the daily check mends one from another.

**Cost.** That removal is refused, with the cause, until the reading is done, which takes as long as the disk needs. It counts for an hour, and [only for that removal](removal-reuses-a-reading.md). A coordinator of an earlier release cannot be asked to do it.

**Test.** `TestTheLastSoundCopyDoesNotLeaveWithTheLastButOneCoordinator`.
