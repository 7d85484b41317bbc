# A lost record hid a lost report

**Found by** a tester, a model.

**How it shows.** A restore named no set that had lost its own record, or its report's.

**Cause.** It looked for lost records only on behalf of jobs.

**Fix.** It checks each set's reports, and names each lost set that the audit log tells of.

**Cost.** None.

**Test.** `TestARestoreNamesASetThatHasLostItsRecordOrItsReports`, in `internal/pool`.
