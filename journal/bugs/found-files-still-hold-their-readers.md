# Files that had been found still held up their readers

**Found by** a tester, a model. No release had it. A bucket denied a job's files for five seconds. Their readers then waited until the whole job had run again, which was for ever if it needed a vouched machine that was off.

**Cause.** Readers [wait while their source has a mender](readers-of-lost-files-hold-the-fleet.md), and nothing ended a mender whose files had come back.

**Fix** (`coordinator/crates.go`). The leader cancels and deletes a mender once none of its job's crates is missing.

**Cost.** A restarted leader at first [dismissed menders that were needed](restart-dismisses-a-needed-mender.md).

**Test.** `TestAMenderGoesOnceItsFilesAreFound`.
