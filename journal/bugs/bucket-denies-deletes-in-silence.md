# A bucket that denied deletions kept deleted files, and nothing said so

**Found by** a tester, a model.

**How it showed.** The bucket's key could not delete. A deleted job's input stayed there, `doctor` was content, and nothing was logged.

**Cause.** The error of a deletion was dropped.

**Fix** (`objects/upkeep.go`). A denial is logged, and `doctor` names it. Only the operator can give the right, and the files go as soon as it is given. The guide now lists the rights.

**Cost.** None. Meanwhile the leader still asks again for each dead object, a few times a second.

**Test.** `TestABucketThatDeniesDeletionsIsReportedUntilItAllowsThem` failed without the fix.
