# A restored pool's log did not continue its backup

**Found by** a tester, a model, who tried this release's fixes of restores.

**How it showed.** A restored pool's store was damaged. A second restore lost all since the first, though it had the whole log and the first one's backup.

**Cause.** A log continued only a store of its own group, and a restore starts another group and term.

**Fix.** It also continues a store of the same history that ends just where the log begins. That costs nothing.

**Test.** `TestARestoredPoolsLogContinuesTheBackupThatItCameFrom`, in `internal/node`.
