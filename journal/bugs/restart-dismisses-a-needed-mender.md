# A restart dismissed a needed mender

**Found by** a tester, a model, in trying the fix that caused it. No release had it.

**How it showed.** A crate was damaged in the bucket, and the leader was restarted before the job that makes its files again had ended. The pool deleted that job, and `doctor` was silent until another read failed.

**Cause.** [The earlier fix](found-files-still-hold-their-readers.md) took an object that is not known to be missing for one that was found. A new process takes every listed object for sound. So does a new leader that was never restarted, since only the old one met the damage.

**Fix** (`objects/question.go`). Before it dismisses a mender, the leader reads and hashes the crates of the pages that the mender runs. A bad read marks the crate as damaged again.

**Cost.** Each new leader reads those crates once. For a mender that has failed or was cancelled, and that a reader waits for, it reads all of the job's crates.

**Tests.** `TestAMenderStaysThoughItsDamagedCrateIsListed` in `internal/coordinator`, and `TestOnlyAGoodReadEndsAQuestion` in `internal/objects`.
