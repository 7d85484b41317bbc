# One bad bit in a log's newest file cost a sound store

**Found by** a tester, a model, on 0.6.0.

**How it showed.** The restore went back to an older backup, with a note and without `--accept-loss`.

**Cause.** The restore opened the log as a coordinator does, to which such a log is worth nothing. It gave up before it opened the store.

**Fix.** `wal.Salvage` returns every run of entries between the damaged places. The restore goes back from the newest entry, through any source's runs, until it meets a store. A source of unknown age is a loss, and no longer a note.

**Cost.** The answer of `restore --json` has no `notes`. They are among its `losses`.

**Test.** `TestASoundStoreOutlivesItsLog` and `TestDamagedLogsMakeUpForEachOther`.
