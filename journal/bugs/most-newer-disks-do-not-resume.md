# Putting back most of the newer disks did not resume the pool

**Found** by a tester, a model.

**How it showed.** The manual said that most of the newer disks were enough. With two of three the pool waited, and once the third was emptied nothing said what to do. Nothing was lost.

**Cause.** Folders that were put back are copies, and copies resumed only if every voter showed that it had nothing newer. An empty disk cannot show that.

**A fix that failed.** An empty disk counted as a copy. The tester's script passed. But two old copies beside the emptied current disk resumed as well, without a confirmed write. The folders alone cannot tell the two cases apart.

**Fix.** The hosts can. When a folder goes back in time, [the tally](rsync-copy-keeps-its-vote.md) now keeps the counts that it had reached, and it notes whether the pool is halted. A folder that comes back with exactly those counts lacks nothing of its own history, and a majority of such folders has all of its confirmed writes. If the copies ended in a halt, the empty disk held nothing that putting back all three would have kept. So that majority resumes, once every other voter is up and empty.

**Second fix.** The tester of the first killed the coordinators under load, and the newer disks waited in 5 of 11 rounds: a write had reached the log, but not the tally. A first change for that failed the unit test, and was withdrawn.
Now the tally also takes the count that the log is about to store, and a folder may have either. Nothing was acknowledged under the higher one. Real coordinators that were killed inside a sync waited in 5 of 5 rounds before, and none did for this cause afterwards.

Those rounds showed another cause. A newer folder that ran for a moment without a majority cleared the note of the halt, and so no longer counted at its next start. It now leaves that note alone until it has promised something.

**Cost.** The tally has 57 more bytes, and each sync of the log writes to it twice. If the tallies went back too, with their hosts or by a power cut, nothing shows that a folder is the last. The pool then still waits, and says to restore from the newest folder, which loses nothing. To cover a power cut would take a second sync for every write.

**Test.** `TestMostNewerDisksResumeOnlyIfTheyAreWholeAndTheCopiesHadHalted`, `TestANewerDiskThatRunsAloneStillCountsAsReturned` and `TestTwoOldCopiesWaitWhenTheThirdDiskIsLost`, in `internal/replica`. The tester's script is in `scenarios/`.
