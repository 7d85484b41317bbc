# A removal rested on the reading for another

**Found by** a model, in reading the code. A test showed it, and no real pool was tried.

**How it showed.** A copy was damaged after one removal had had the disks read. A second removal within the hour counted it as sound.

**Cause.** [The reading](removal-counts-damaged-copy.md) counted for an hour, whoever asked.

**Fix.** It counts only for the removals that had asked before it began, each known by the leaver's name and disk.

**Cost.** Each removal has the disks read. The same removal still has an hour to ask again, since a large disk takes longer than a request. No reading can see damage that comes after it.

**Test.** `TestARemovalDoesNotRestOnTheReadingForAnother`, in `internal/objects`.
