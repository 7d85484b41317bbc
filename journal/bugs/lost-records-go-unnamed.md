# Lost records went unnamed

**Found by** a tester, a model.

**How it shows.** A restore past damaged records did not name the jobs that a sweep's stop had made, or a job whose seal it undid. It brought a deleted job back from an earlier backup.

**Cause.** The audit log did not name those jobs. The restore read neither its deletions, nor any refusal in the log but a submission's.

**Fix.** A set's stop names its new jobs in the audit log, under version 6 of the rules. The restore also takes ended jobs' ids from the index, deletes again what the audit log says was deleted, and names each job whose end the patched ledger refuses.

**Cost.** It may name a job whose stop or deletion the pool had refused anyway. If the audit log is lost too, it can only say so.

**Test.** Those of `internal/pool/lostrecords_test.go`, and `TestAJobThatOnlyTheLogHasMadeOrEndedIsNamedIfALostRecordUndoesThat`.
