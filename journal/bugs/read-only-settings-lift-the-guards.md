# A coordinator with read-only settings ran without its guards

**Found by** earlier work on founding, as a lead. Real processes on a read-only mount then showed it.

**How it showed.** The coordinator logged a warning, and ran. Once its data folder was emptied, it founded a second pool.

**Cause.** Its [note of the members](first-coordinator-founds-again.md) and its [tally](rsync-copy-keeps-its-vote.md) lie beside its keys, and it went on without them.

**Fix.** It does not start unless it can write the tally, and says why. Gateways and keepers still do, since they keep their notes in the data folder too.

**Cost.** Settings on a read-only mount must be copied to a folder that lasts and can be written. The packaged service allows that since 0.4.0.

**Test.** `TestNoCoordinatorStartsWhereItCanKeepNoNotes`, in `internal/node`.
