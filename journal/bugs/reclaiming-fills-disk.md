# Deleting jobs filled a nearly full disk

**Found** by earlier work on full disks, and shown by the tester of known limits.

**How it showed.** With 1 MiB free, deleting three jobs used up all the ballast, and left no free byte.

**Cause.** Pebble rewrote the blob files that held their values beside live ones, and took the ballast for the copies.

**Fix.** No rewrite starts unless 256 MiB, or a sixteenth of the disk, is free. The store [cannot take the log's ballast](full-disk-ignores-deletion.md) either.

**Cost.** Below that, a blob file's room comes back only once all its values are deleted.

**Test.** `TestNoBlobFileIsRewrittenOnAFullDisk`, in `internal/replica`.
