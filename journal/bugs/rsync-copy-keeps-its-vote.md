# A copy that `rsync --inplace` put back voted as the original

**Found** by the tester that checked clients' histories.

**How it showed.** A sealed job that only two disks held was lost when one of them went back to an earlier copy of its files.

**Cause.** The log knew its copies by the format file's inode and times, and by the newest segment's inode. That rsync skips the format file, and rewrites the segment in its own inode.

**Fix.** A write sets a file's modification and change times alike. A tool that puts the old modification time back cannot set the other. So a newest segment whose times are over 0.1 s apart is a copy. The log writes to each segment after renaming it, and leaves a copy unwritten until its doubt is stored.

A new stamp file for each segment was rejected, since it misses a copy that was taken within the same segment. So was recording the time of each write: a power cut can store a file's time without its data, and sound disks would lose their votes.

Real tools were tried once each on two copies, one of a stopped and one of a running coordinator. All of these cost it its vote: `rsync -a` with and without `--inplace`, `rsync -ac --inplace`, `cp -a` and `cp -r` over the folder, and `tar` with and without `--overwrite`.

**What that left.** `rsync -r --inplace` and `rsync -rc --inplace` passed in three of four tries. They put no times back, so the files are as a snapshot of the device would leave them.

**Second fix.** No file in the folder can show that, so the coordinator now keeps a tally outside it: `tally.v1`, beside its keys. After each sync of the log, and before it acknowledges, it writes its counts of starts and promises there, unsynced. A folder with lower counts is a copy. It is not called old, since a whole pool on earlier copies must still be able to resume. A tally that a power cut or a copy has set back accuses nobody. With real `rsync -rc --inplace` on real processes, a revoked token worked again before this, and afterwards the pool waited for the third coordinator.

**What stays.** If the settings' folder goes back with the data, [only a peer or a receipt finds that out](rollback-undoes-revocation.md).

**Cost.** One more file, and two small writes to it for each sync of the log. `chmod` or a hard link on the newest segment now also has a coordinator rejoin, as it did on the format file.

**Test.** `TestCopiesAreNoticed`, in `internal/replica/wal`. `TestAFolderThatWentBackInPlaceIsFoundOutByItsTally` and `TestATallyThatLagsOrIsAnothersAccusesNobody`, in `internal/replica`.
