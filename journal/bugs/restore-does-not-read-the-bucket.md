# A restore took a bucket's listing for its objects

**Found by** a reviewer, a model, who read the journal of 0.6.0.

**How it showed.** A restore beside a bucket with a damaged object named no loss.

**Cause.** It listed the bucket, and read nothing.

**Fix.** It reads and hashes each object that no source has given, unless the pool can make that again. It also [follows files that were moved](restore-names-moved-files.md).

**Cost.** A restore from data folders downloads the bucket once, eight objects at a time.

**Test.** `TestARestoreCountsOnlySoundCopiesInABucket`.
