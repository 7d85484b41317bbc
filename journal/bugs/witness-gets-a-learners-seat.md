# A disk with another history was admitted as a learner

**Found** as a lead in the code by earlier work, and reproduced on a group of three.

**How it showed.** A newer disk came back to a pool that had gone on from copies. It rightly kept its files, but the roster kept a learner under its name that would never come. Nothing was lost.

**Cause.** A disk in doubt asks for a new id before it has heard the leader's history, and the leader gave it one without comparing the two.

**Fix.** The leader changes no seat for a coordinator whose history has forked.

**Cost.** None.

**Test.** `TestNewerDisksThatComeBackInTurnAreKept`, in `internal/replica`.
