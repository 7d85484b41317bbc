# An old study forgets a deleted job

**Found by** a reviewer, a model, in reading [an earlier fix](cancelled-rerun-shows-a-disputed-report.md).

**How it shows.** One job of a finished study was deleted under release 0.6.0. After the upgrade the study reads as if it had never had that job. It is `sealed` if the others are, and a dispute of that job does not withhold its report.
A report that names the job is withheld all the same, and a flood study's names all its jobs.

**Cause.** The upgrade notes a study's jobs, and those that its report rests on, from the members that it then has.

**Fix** (`noteDeletedAsReported`, in `ledger/setcontrol.go`). Version 5 kept a deleted job whole if another rested on it. Only such a job can still become disputed. The report now rests on it too, if it is of the latest run and nothing has taken its place.

**Cost.** Nothing says whether that job was deleted before the report was written. If so, its dispute withholds a sound report, until that is attached again.

**What that left.** Version 5 erased the set and the place of any other deleted job. A study also could be marked complete with fewer jobs than places. So a study that lost a job, and one that never had it beside a deleted job of no set, left the same records.
[Taking all such studies for incomplete](upgrade-unseals-a-finished-set.md) failed sound ones.

**Second fix** (`migrateReports`, in `ledger/setdeletion.go`). Where the record is missing, the pool no longer guesses. Version 7 has such a study's report rest on every disputed job that its analyst has deleted from no known set.
That can withhold a sound report, until `flood run` attaches it again, which computes nothing anew. A study that lost an undisputed job still reads as sealed, which it was.

**Tests.** `TestAnOldReportRestsOnTheDeletedJobsThatCanStillBeDisputed` failed without the fix. So did `TestAnOldReportRestsOnADisputedJobWhoseSetWasErased`. Both are in `internal/pool`.
