# A restore dropped the log's jobs unnamed

**Found by** a tester, a model, in attacking [the fix](damaged-record-voids-a-store.md) that caused it.

**How it shows.** A job from the last seconds before a crash vanished, if its analyst's record was damaged.

**Cause.** The log is applied to the patched store, which then refuses that submission.

**Fix.** Such a restore names each submission that its log has and its ledger refuses.

**Cost.** It may name one that the pool had refused anyway. The job is still lost.

**Test.** `TestAJobThatOnlyTheLogHasMadeOrEndedIsNamedIfALostRecordUndoesThat`, in `internal/coordinator/backup`.
