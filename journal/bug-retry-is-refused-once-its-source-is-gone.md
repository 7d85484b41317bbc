# Retry is refused once its source is gone

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** Repeating a submission is refused once its source has been unshared or deleted, though the job was made.

**Cause.** `submitJob` in `internal/api/submit.go` runs `addKeptInputs` and `addSources` before anything looks up the key. `extend` has `earlierExtension` for just this case.

**Test.** `scenarios/known-bug-retry-is-refused-once-its-source-is-gone.py` is expected to fail.
