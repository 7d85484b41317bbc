# A restore named no stopped job

**Found by** a tester, a model, in attacking [the fix](bug-damaged-record-voids-a-store.md) that caused it.

**How it shows.** A lost job that `stop` had made was not named.

**Cause.** Only submissions were read from the audit log.

**Fix.** Stops are too.

**Cost.** None.

**Test.** `TestTheAuditLogNamesTheJobThatAStopMade`, in `internal/pool/ledger`.

**What stays.** The audit log does not name the jobs that the stop of a whole set made.
The tester also saw a deleted job come back from an earlier backup, and a job that only the log had sealed run again after its voters' records were lost.
