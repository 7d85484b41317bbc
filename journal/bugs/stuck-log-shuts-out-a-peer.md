# A log that nobody read stopped a node

**Found** by the tester that tried other systems' bug reports.

**How it showed.** With the leader's standard error blocked, a restarted follower was never dialled again. A gateway hung once in the same way.

**Cause.** Nodes wrote their logs synchronously, also from the loops that dial and under their locks.

**Fix.** A line waits at most 50 ms. Behind a stuck one, lines queue up to 1 MiB, and are then dropped and counted. Never waiting was rejected, since a crash would lose the lines that explain it.

**Cost.** A goroutine for each line.

**Test.** `TestALogThatNobodyReadsHoldsNothingUpAndCountsWhatItDrops`, in `internal/node`.
