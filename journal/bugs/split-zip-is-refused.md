# An export that `zip` had packed as one part of a split archive was refused

**Found by** earlier work as a lead. [The check for archives with two readings](zip-shows-other-files.md) caused it, and no release had it.

**How it showed.** After `zip -s`, an export that fitted one part was said to have been altered.

**Cause.** `zip` starts such a file with a mark of four bytes, and no byte could come before the first entry.

**Fix.** Both readers allow that mark. It has no room for an entry.

**Cost.** None.

**Test.** `TestBothReadersTakeWhatZipPacks`.
