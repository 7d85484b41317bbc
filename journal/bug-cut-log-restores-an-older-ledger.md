# A folder with a cut log lost to an older backup

**Found by** a tester, a model, on 0.6.0.

**How it showed.** The restore took the backup, dropped a sealed job, and exited with 0.

**Cause.** A store whose last entry was not in its log counted as unusable, and the folder was ranked by what was left of the log.

**Fix.** A store is opened and ranked by itself. A log that ends before its store, or within a write, may have gone further. That is a loss, unless each majority of the coordinators has one whose log is whole.

**Cost.** A write that a power cut has torn looks the same, so such a folder alone now needs `--accept-loss`. A cut that falls exactly between two writes, after the store's last entry, leaves the same bytes as an earlier copy, and cannot be seen.

**Test.** `TestASoundStoreOutlivesItsLog` and `TestDamagedLogsMakeUpForEachOther`.
