# An archived job that showed a faulty engine was not checked

**Found by** a tester, a model, in reading `ledger/blame.go`.

**How it showed.** A trial on one block of an archived job found its engine faulty. If that block's seal was right, the job stood, and none of its other blocks was run again.

**Cause.** The job that shows a fault has its votes on that engine voided, and its sample ends. An archive has no votes to void.

**Fix.** From version 6 of the rules, such a job has every block checked on another engine, as the kernel's other seals do. That costs one run a shard.

**Test.** `TestAnArchivedJobThatShowsAFaultIsCheckedWhole`.
