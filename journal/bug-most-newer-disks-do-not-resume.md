# Putting back most of the newer disks did not resume the pool

**Found** by a tester, a model.

**How it showed.** The manual said that most of the newer disks were enough. With two of three the pool waited, and once the third was emptied nothing said what to do. Nothing was lost.

**Cause.** That sentence came with [a fix](bug-newer-disks-are-wiped-in-turn.md) of the same round, had been tried only with all the disks, and was wrong. Folders that were put back are copies, and copies resume only if every voter shows that it has nothing newer.

**Fix.** The behaviour stays, so the tester's script still fails. Two copies and an empty disk look the same as two old copies and the loss of the one disk that was current, and the pool must wait then. The manual now says to restore from a newer folder unless all are at hand, and so does a coordinator that hears all voters and too few sound disks.

Letting an empty disk count as a copy was then tried. The tester's script passed. But two old copies beside the emptied current disk resumed as well, without a confirmed write, so the change was dropped. In both cases the coordinators hold copies that agree, and know of nothing later. Gateways' receipts cannot decide it, since they do not cover votes.

**Cost.** None.

**Test.** `TestOldMajorityWaits`, in `internal/replica`, checks the advice, and `TestTwoOldCopiesWaitWhenTheThirdDiskIsLost` fails with the dropped change. `bugs/most-newer-disks-do-not-resume.py` fails on what stays.
