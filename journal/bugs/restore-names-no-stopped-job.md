# A restore named no stopped job

**Found by** a tester, a model, in attacking [the fix](damaged-record-voids-a-store.md) that caused it.

**How it shows.** A lost job that `stop` had made was not named.

**Cause.** Only submissions were read from the audit log.

**Fix.** Stops are too.

**Cost.** None.

**Test.** `TestTheAuditLogNamesTheJobThatAStopMade`, in `internal/pool/ledger`.

What this left is in [lost-records-go-unnamed](lost-records-go-unnamed.md).
