# Cancelled rerun drops the report

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** Running a sealed study again, and cancelling that, leaves it with no report.

**Cause.** Opening a study drops its report at once, and not when the new run has one.

**Fix.** The report stays until another is attached. While it is that of an earlier run, it is shown only if the latest run was cancelled or has failed.

**Cost.** It counts against the quota until then.

**Test.** `TestAnEarlierRunsReportShowsOnlyIfTheLatestGaveNoResult` in `internal/api`, and `TestASetsReportOutlivesSweepsAndGoesWithTheNextOrItsLastJob` in `internal/pool`, which had required the bug.
