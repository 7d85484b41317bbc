# Files that 0.6.0 had dropped stranded a recheck

**Found by** the project's own work, as what [the fix for deleted files](deleted-files-strand-a-recheck.md) left. If a job and the one whose files it read were both deleted before the upgrade, its recheck could never end.

**Cause.** Version 5 of the rules had dropped the first job's files, and its sums, which hold their digests. A mender needed those sums.

**Fix** (`ledger/droppedfiles.go`). That job still has its kernel, its inputs and the hash of its outputs. Once a recheck or a check needs its files, a mender runs all of it again, and hands over the sums too. That works back along a chain.
A sealed job now also waits for a mender without taking machines, as a running one did. We did not make the files at the upgrade, since most will never be needed.

**Cost.** The deleted job runs once more, and its files count against its analyst's quota again.

**Test.** `TestFilesThatOldRulesDroppedAreMadeAgainForARecheck`. On real processes that were upgraded from 0.6.0, a wrong job was then disputed, and a right one's extension was sealed.
