# A folder with a cut log lost to an older backup

**Found by** a tester, a model, on 0.6.0.

**How it showed.** The restore took the backup, dropped a sealed job, and exited with 0.

**Cause.** A store whose last entry was not in its log counted as unusable, and the folder was ranked by what was left of the log.

**Fix.** A store is opened and ranked by itself. A log that ends before its store, or within a write, may have gone further. That is a loss, unless each majority of the coordinators has one whose log is whole.

**Cost.** A write that a power cut has torn looks the same, so such a folder alone now needs `--accept-loss`. A cut that falls exactly between two writes, after the store's last entry, leaves the same bytes as an earlier copy, and cannot be seen.

**Test.** `TestASoundStoreOutlivesItsLog` and `TestDamagedLogsMakeUpForEachOther`.

**What stays open.** That last case. The seeded test of damage lost a job unnamed once in 3,000 cases, after a cut of the log, and this is the likely cause. No reader of the folder can tell it from a folder that was stopped there, since both have the same bytes. A note of the log's end in another file would show it, and was not tried. `TestKnownBug_cut_log_restores_an_older_ledger`, in `internal/replica`, is expected to fail.
