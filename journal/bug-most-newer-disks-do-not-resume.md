# Putting back most of the newer disks did not resume the pool

**Found** by a tester, a model.

**How it showed.** The manual said that most of the newer disks were enough. With two of three the pool waited, and once the third was emptied nothing said what to do. Nothing was lost.

**Cause.** Folders that were put back are copies, and copies resumed only if every voter showed that it had nothing newer. An empty disk cannot show that.

**A fix that failed.** An empty disk counted as a copy. The tester's script passed. But two old copies beside the emptied current disk resumed as well, without a confirmed write. The folders alone cannot tell the two cases apart.

**Fix.** The hosts can. When a folder goes back in time, [the tally](bug-rsync-copy-keeps-its-vote.md) now keeps the counts that it had reached, and it notes whether the pool is halted. A folder that comes back with exactly those counts lacks nothing of its own history, and a majority of such folders has all of its confirmed writes. If the copies ended in a halt, the empty disk held nothing that putting back all three would have kept. So that majority resumes, once every other voter is up and empty.

**Cost.** The tally has 41 more bytes. If the tallies went back too, or a killed coordinator had not tallied its last write, the pool still waits, and says to restore from the newest folder, which loses nothing.

**Test.** `TestMostNewerDisksResumeOnlyIfTheyAreWholeAndTheCopiesHadHalted` and `TestTwoOldCopiesWaitWhenTheThirdDiskIsLost`, in `internal/replica`. The tester's script is in `bugs/fixed/`.

**Still open.** The tester of this fix killed the coordinators under load, and the newer disks waited in 5 of 11 rounds, as each tally was one write behind. A change for that passed the tester's script
but failed the unit test, and was withdrawn. `TestKnownBug_most_newer_disks_do_not_resume` shows it.
