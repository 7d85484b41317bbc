# Newer disks that took over 2 s to swap were marked old

**Found** by a tester, a model, who tried to break the fix of [newer-disks-are-wiped-in-turn](newer-disks-are-wiped-in-turn.md).

**How it showed.** The newer folders were put back one at a time, with each host down for 4 s. After a restart of all, two called themselves old, and nobody led. No disk was wiped.

**Cause.** A fork was forgotten once its peer had been silent for 2 s, but the mark in that peer's last hello was not.

**Fix.** Both go by the last hello, however old.

**Cost.** None.

**Test.** `TestNewerDisksThatComeBackInTurnAreKept`, in `internal/replica`, now waits 3 s in one swap.
