# `leave` on one machine strands a job of two owners

**Found by** the tester of the fixes to small pools and vouched votes. [Telling the pool](bug-owners-who-left-count-for-ever.md) caused it.

**How it showed.** In a pool that had shrunk to two trusted owners, one ran `leave` on one of its two machines. The job stood at about half, and said that it needs three owners. Adding a machine to such a pool does the same, in 0.4.0 too.

**Cause.** Two votes close a block only if both voters are trusted now. Leaving ends a worker's streak, and its owner's other machine is not asked.

**Open.** Ending the streak only when the machine comes back made `owners-leave.txt` fail, and was dropped unexamined. A trusted machine of the same owner should be able to answer in a novice's place. The fix that caused it stays, since without it every such pool waits three days.

**Test.** `bugs/leaving-machine-strands-two-owners.py`, which is expected to fail.
