# A cancelled rerun showed a disputed report

**Found by** a tester of sets' reports, a model. [An earlier fix](cancelled-rerun-drops-the-report.md) caused the case of the rerun.

**How it showed.** A study's report was withheld, since its job was disputed. The analyst began another run and cancelled it, or deleted that job. A reviewer then got the report with no notice, unless its text named the job.

**Cause.** The pool went by the set's current jobs, and the report had outlived those that it was written on.

**Fix.** A set notes its current jobs when a report is attached, or when the rules rise. A dispute of any of those marks the report. Going by every job that the set ever had would withhold the sound report of a later run.

**Cost.** Eight bytes for each job of a set that has a report.

**Test.** `TestAStudysReportIsDisputedByTheJobsThatItWasWrittenOn`, in `internal/api`, failed without the fix.
