# Cancelled rerun drops the report

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** Running a sealed study again, and cancelling that, leaves it with no report.

**Cause.** Opening a study drops its report at once, and not when the new run has one.

**Test.** `scenarios/known-bug-cancelled-rerun-drops-the-report.py` is expected to fail.
