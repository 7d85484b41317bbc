# A lost record made a wrong seal stand

**Found by** a tester, a model.

**How it shows.** A disputed job's record came from an earlier backup, and `check-seal` said `stands`.

**Cause.** The restore did not read the disputes in the audit log.

**Fix.** Such a job gets any dispute that the audit log has and has not lifted.

**Cost.** A dispute that the job had from a source now shows as its own.

**Test.** `TestALostJobKeepsTheDisputeThatTheAuditLogHas`, in `internal/pool`.
