# A restore could not use a large earlier backup's records

**Found by** a tester, a model, who tried this release's fixes of restores.

**How it showed.** A restore called files lost that an earlier backup had in another pack, if that backup's ledger was over about 256 KiB.

**Cause.** The readings of a backup's ledger and of its objects shared the file's position. The ledger's went on after the other had reached the end.

**Fix.** Each reading has a position of its own. That costs nothing.

**Test.** `TestReadingABackupsObjectsDoesNotCutTheReadingOfItsLedgerShort`, in `internal/coordinator/backup`.
