# Paging skips a running study

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A list of jobs that is read in pages can skip or repeat a study that changes meanwhile.

**Cause.** `listJobs` in `internal/api/listing.go` puts a set's row at its newest job (`newestOf`), which moves past the page's cursor. The cursor does not say where the list began.

**Test.** `scenarios/known-bug-paging-skips-a-running-study.py` is expected to fail.
