# One bad byte made a whole backup useless

**Found by** a tester, a model, on 0.6.0.

**How it showed.** `restore` failed on a backup with one flipped bit or a cut, even beside a sound copy, and with `--accept-loss`.

**Cause.** Both readers, of the snapshot and of the objects, ended at their first error, and that ended the restore.

**Fix.** The reader of objects looks for the next sound heading, and passes on whatever has the right hash. The snapshot is stored with parity, and its reader goes on after a chunk that cannot be mended. See [salvage.md](../salvage.md).

**Cost.** Backups have format 3. The snapshot takes an eighth more room, in steps of 288 KiB. A backup that comes through a pipe cannot be read twice, so it may give less than the same file if something is damaged.

**Test.** `TestDamageToAnArchiveCostsOnlyTheObjectsThatItTouches`, `TestARunOfBadBytesCostsASnapshotNothing` and `TestADamagedChunkOfASnapshotCostsOnlyItsOwnRecords`.
