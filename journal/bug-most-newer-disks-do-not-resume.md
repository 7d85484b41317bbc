# Putting back most of the newer disks did not resume the pool

**Found** by a tester, a model.

**How it showed.** The manual said that most of the newer disks were enough. With two of three the pool waited, and once the third was emptied nothing said what to do. Nothing was lost.

**Cause.** That sentence came with [a fix](bug-newer-disks-are-wiped-in-turn.md) of the same round, had been tried only with all the disks, and was wrong. Folders that were put back are copies, and copies resume only if every voter shows that it has nothing newer.

**Fix.** The behaviour stays, so the tester's script still fails. Two copies and an empty disk look the same as two old copies and the loss of the one disk that was current, and the pool must wait then. The manual now says to restore from a newer folder unless all are at hand, and so does a coordinator that hears all voters and too few sound disks.

**Cost.** None.

**Test.** `TestOldMajorityWaits`, in `internal/replica`, checks the advice.
