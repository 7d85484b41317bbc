# A running job whose inputs were lost gave no reason

**Found by** a tester, a model, as a lead. Real processes then showed it.

**How it showed.** A pool was restored from a backup that lacked a running job's input. For 20 s `status` gave no reason, and then it asked for more owners. Only `doctor` named the loss, and no job.

**Cause.** `status` knew of lost values, but not of lost kernels and inputs.

**Fix** (`api/jobs.go`). It says that the job has lost files, and to submit it again. That mends the first job too.

**Cost.** While any object is lost, each view of a running job looks at its packs.

**Test.** `TestARunningJobSaysThatItsFilesAreLost`, in `internal/api`.
