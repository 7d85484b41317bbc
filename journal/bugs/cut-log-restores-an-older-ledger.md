# A folder with a cut log lost to an older backup

**Found by** a tester, a model, on 0.6.0.

**How it showed.** The restore took the backup, dropped a sealed job, and exited with 0.

**Cause.** A store whose last entry was not in its log counted as unusable, and the folder was ranked by what was left of the log.

**Fix.** A store is opened and ranked by itself. A log that ends before its store, or within a write, may have gone further. That is a loss, unless each majority of the coordinators has one whose log is whole.

That left a cut that falls exactly between two writes, since the segment then has the very bytes that it once had. So `log/END` now says how far the log has come. It is written after each sync, and is not synced itself. A log that ends before that is damaged: a restore names it, and a coordinator that starts on it rejoins, or stops if it is alone. It leaves the files as they are, so a restore that follows still sees the cut.

**Cost.** A write that a power cut has torn looks like a cut, and so may a copy of a running coordinator's folder. Such a folder alone needs `--accept-loss`. Each batch takes one more write of 41 bytes to the page cache, and the tally one fewer.

**What it cannot see.** A power cut can set `END` back by the seconds that the system had not written yet. A cut of just those writes, in the same folder, then goes unnamed. Only a second sync for each commit would close that. Folders of earlier releases have no `END` until this one has run on them.

**Tests.** `TestEveryCutOfALogIsNamed`, `TestASoundStoreOutlivesItsLog` and `TestDamagedLogsMakeUpForEachOther`, in `internal/replica`. `TestALogThatIsCutBetweenTwoWritesIsDamaged`, in `internal/replica/wal`.
