# A flipped bit in a frame that holds nothing cost a coordinator its vote

**Found by** the pool simulator, at seed 402199, and at seed 517949 with `--log-only`: two of 60,000.

**How it showed.** A bit flipped in the mark that follows a synced batch, at the very end of a running coordinator's log. A start at that moment would have lost nothing. But more was written, and the next start gave up the disk. Another disk of the three had been lost meanwhile, so the pool waited for a restore.

**Cause.** A hole may have held a batch that replaced earlier entries, so a start drops all before it. Here that included entries which the store did not yet have.

**Fix.** A hole of 17 bytes, between the end of a batch and a sound frame, has no room for an entry or a state. It is passed over. The daily check still reports it, and has it trimmed away.

**Test.** `TestADamagedMarkBetweenBatchesCostsNoEntry`.

**Beside it.** A hole that takes the log's copy of the checkpoint [can still cost a vote](twice-damaged-disks-wait-for-a-restore.md).
