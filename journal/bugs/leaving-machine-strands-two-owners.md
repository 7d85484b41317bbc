# `leave` on one machine stranded a job of two owners

**Found by** the tester of the fixes to small pools and vouched votes. [Telling the pool](owners-who-left-count-for-ever.md) caused it.

**How it showed.** In a pool that had shrunk to two trusted owners, one ran `leave` on one of its two machines. The job stood at about half, and said that it needs three owners. Adding a machine to such a pool did the same, in 0.4.0 too.

**Cause.** Two votes closed a block only if all machines that had voted on it were trusted now. Leaving ends a worker's streak, and a new machine has none.

**Fix.** That rule keeps two strangers from starting a pool, so it now asks about the two owners. One has earned trust if any of its workers is trusted, or was when it left. A catch that it cannot pay ends that. A third owner's vote that confirms nothing no longer matters.
A leaver's own streak still ends, so it makes no ordinary quorum of two when it comes back.

We had first ended the streak only when the machine comes back. That helps no new machine.

**Cost.** One more field in an owner's record. An owner whose only trusted machine is banned needs a third owner to earn trust again.

**Tests.** `two-owners-change-machines.txt`, `FuzzSmallPools`, which passed 20,000 seeds, and `scenarios/leaving-machine-strands-two-owners.py` on real processes.
