# Reviewer loses an extended sweep

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A reader who was given a sweep's jobs before they were extended is told that the sweep has none.

**Cause.** `newSetView` in `internal/api/setview.go` picks each place's current job first, and only then drops those that the reader may not see. It does not fall back on the newest that they may. `setView.state` calls a view with no jobs cancelled.

**Test.** `scenarios/known-bug-reviewer-loses-an-extended-sweep.py` is expected to fail.
