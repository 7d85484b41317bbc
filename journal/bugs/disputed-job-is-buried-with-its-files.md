# A deleted, disputed job kept its files for ever

**Found by** a reviewer, a model, in a seeded test of the ledger.

**Cause.** `forgetOldestSealed` buried such a job when its votes went, but did not drop its crates, nor ask whether another job read them. A deleted job that was disputed after it had been archived was not buried at all.

**Fix.** Both only note that the job may need less, and `tidy` asks [the one rule](../what-a-job-needs.md). The rise to version 6 of the rules frees what was left behind.

`TestLives` also showed that such a job's mender ran on, and that the leader panicked when it came to add up the inherited pages. Such a mender now gets no plans, and the rise cancels it.

**Cost.** None.

**Test.** `TestLives`, which ends by deleting every job, and then wants no object left.
