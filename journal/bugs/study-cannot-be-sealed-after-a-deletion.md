# A screened study could never be sealed after one of its jobs was deleted

Found by a tester who had not written the sets, on real processes, before they were released.

An early job of a paired study was deleted, and the study was run again. That made the job anew, with the same outputs. So the later jobs had the same contracts, and the set took them up again, though they still rested on the deleted job. `seal` was then refused for good, with the advice to do what had just been done.

A later run now also replaces a job that rests on one which can no longer be sealed. Linking the old job to the new source would save its work, but a job's sources never change, and disputes rely on that.

`TestAStudyCanBeSealedOnceARunHasReplacedItsDeletedJob` covers it.
