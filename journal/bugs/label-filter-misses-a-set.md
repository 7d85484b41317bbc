# Label filter misses a set

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** `job list --label` does not find a study or a sweep by its own label.

**Cause.** With --label, `job list` asks for single jobs, and the filter (`internal/api/listing.go`) looks only at each job's own labels.

**Fix.** A list of single jobs also finds a job by its set's labels, if the reader has the whole set.

**Cost.** Such a list reads the set of each job that it looks at.

**Test.** `TestASetsLabelFindsItsJobs`, in `internal/api`.
