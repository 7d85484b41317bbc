# A job that waited for a seal read as a stalled pool

**Found by** a tester, a model, as a lead.

**How it showed.** A job had all its votes, and rested on a screened job that nobody had asked to seal. If no other job ran, `doctor` reported a problem after a minute, and the metric `stalled` was 1.

**Cause.** `findStall`, in `coordinator/health.go`, took every running job but a paused one for one that should move.

**Fix.** It leaves out a job that lacks only a source's seal. A source that is being sealed is watched itself, and the job's status says what it waits for.

**Cost.** None.

**Test.** `TestAJobThatWaitsForItsAnalystToSealASourceIsNoStall`, in `internal/coordinator`, failed without the fix.
