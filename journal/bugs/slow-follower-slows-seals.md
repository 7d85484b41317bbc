# A slow follower slowed every seal

A follower whose syncs took a second made small jobs wait, where a frozen one cost nothing.

**Cause.** Keepers were picked by their load. A task that reads the store waits until its keeper has applied the log that far. A put also waited 0.3 s before it turned to the coordinator that it was to spare.

**Fix** (`coordinator/keepers.go`). The leader knows how far each follower has logged. One that lacks an entry a quarter of a second after its commit is asked last for such tasks, for 15 s, and puts do without it.
It still checks and adds maps, which needs no log. Timing the keepers' answers was considered, but some job would then have to wait each time to find the slow one. A keeper with a slow processor and a quick disk is still found only by its load.

**Test.** `TestNoTaskWaitsForAFollowerThatLags`. In `scenarios/slow-follower-slows-seals.py`, such a follower took a small job from 0.26 s to 3.68 s. It now takes it from 0.14 s to 0.17 s.
