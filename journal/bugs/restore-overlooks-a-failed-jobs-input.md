# A restore overlooked a failed job's input

**Found by** a tester, a model.

**How it shows.** A restore lost the input of a failed or cancelled job, and exited with 0.

**Cause.** It asked only what a job needs in order to run. But such a job's files can still be fetched.

**Fix.** It names any job that is not deleted and lacks a file.

**Cost.** None.

**Test.** `TestARestoreNamesACancelledJobThatLacksItsInput`, in `internal/pool/ledger`.
