# Files that 0.6.0 has dropped still strand a recheck

This is what [the fix for deleted files](bug-deleted-files-strand-a-recheck.md) leaves. If both jobs were deleted before the upgrade, the files are gone, and a recheck of the second can never end.

**Not tried.** The first job still has its kernel and inputs, so a mender could run all of it again. It would also have to hand over the sums, which hold the files' digests and went with them.

**Test.** `TestKnownBug_old_deletions_strand_a_recheck`.
