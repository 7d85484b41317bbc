# Two kinds of damage on most disks stop the pool

**Found by** the pool simulator, at seed 437 of 4,000.

**How it shows.** On two of three coordinators, a hole takes the log's copy of the checkpoint, and then the store breaks. Both give up their votes, and the pool waits for a restore from its data folders. The simulator saw no loss.

**Cause.** A member without a store learns its roster from that copy, and `bootWithoutStore` gives up if there is none. Yet both members still have their id, term, vote and every entry, so no promise is at risk.
The daily check passes over such a hole, since it has cost no entry. The next segment or the next start with a sound store writes the copy again.

**What failed.** Commit ca97c770 had the simulator leave such disks alone. A second reading found that the test had been right, and that the change would also hide any other bug that loses the copy. It was undone.

**Fix.** Each batch of a segment repeats the copy, until a batch with entries has. So damage that takes every copy also takes an entry, or the last batch, and either may have held a promise. That costs one or two more copies in a segment.

**Other ways.** A copy in every batch would add up to 6 KB to each sync. Taking a checkpoint from a peer would need a new message. Neither was built.

**Tests.** `TestDamageThatCostsNoEntryLeavesTheNote` and `TestTwiceDamagedDisksNeedNoRestore` both failed before. 2,000 seeds of the pool simulator pass.
