# A sealed job could not be cut again once its shorter job was deleted

**Found by** a tester, as a lead from reading. A test on a real pool then showed it.

**How it showed.** `stop --shards 2` on a sealed job submits a shorter one. Once that was deleted, the same command was refused for good, over a key that the analyst had never given.

**Cause.** The pool makes the key from the job and the shards, so that a repeat finds the same job. A deleted job's key is spent.

**Fix.** The key of the next try also names the deleted job.

**Cost.** None.

**Test.** `TestASealedJobCanBeCutAgainOnceItsShorterJobIsDeleted`, in `internal/api`.
