# Deleting a first job drops the study

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** Deleting a study's only job so far deletes the study, and ends its sharing.

**Cause.** `removeMember` in `internal/pool/ledger/sets.go` drops a set with its last job, even while `MoreToCome` is set.

**Test.** `scenarios/known-bug-deleting-a-first-job-drops-the-study.py` is expected to fail.
