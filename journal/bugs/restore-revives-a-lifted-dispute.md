# A restore revived a lifted dispute

**Found by** a tester, a model, in attacking [an earlier fix](lost-record-makes-a-wrong-seal-stand.md).

**How it shows.** A right result was disputed for good, once its record had come from an earlier backup.

**Cause.** The restore kept that record's dispute, though the audit log had lifted it.

**Fix.** It drops a dispute that is older than the last lifting.

**Cost.** None.

**Test.** `TestALostJobGetsNoDisputeBackThatTheAuditLogHasLifted`, in `internal/pool/ledger`.
