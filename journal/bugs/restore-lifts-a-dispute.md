# A restore lifted a dispute

**Found by** a tester, a model, in attacking [the fix](damaged-record-voids-a-store.md) that caused it.

**How it shows.** A disputed job's record was damaged, and came back undisputed from the older of two backups.

**Cause.** The first record with a result won.

**Fix.** One with a dispute wins over one without.

**Cost.** None.

**Test.** `TestALostJobKeepsTheDisputeThatAnySourceHas`, in `internal/pool/ledger`.

**What stays.** A dispute that is newer than every sound source is lost, as in any restore from a backup.
