# Backups failed after a restore from a data folder

**Found** by a tester, a model, on 0.4.0. Its script was lost, so the bug was reproduced from its name, on real processes of 0.4.0 and of this round's code.

**How it showed.** The pool was restored from one coordinator's folder while a job of large values was paused. `backup` then failed for 53 lost objects, and `doctor` found nothing wrong.

**Cause.** Each of a running job's values is on all coordinators but one, so one folder lacks a third of them. The job runs those shards again when it needs them, which a paused one never does. The backup counted them like a lost result.

**Fix.** An object that only open jobs' values refer to does not count as lost in a backup. The restored pool makes it again, as the running one would. If the job drops it during the backup, that is no sign of a forgotten pin either, provided that all pins have held and the leader is the same.

**Cost.** The leader lists the open jobs' objects once for each backup.

**Test.** `TestABackupIsWholeWithoutALostValueThatWillBeMadeAgain` in `internal/objects`, and `TestOnlyAnOpenJobsValuesAreInterim` in `internal/coordinator`.
