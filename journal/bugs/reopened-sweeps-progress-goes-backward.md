# A reopened sweep's progress went backward, or stood at 99%

**Found by** a tester, a model, in attacking [the fix that caused both](extended-sweep-shows-nearly-done.md).

**How it showed.** A sealed sweep's progress fell with each variant that was extended. If a variant had failed near its end, the sweep instead read 99% for all of the new work.

**Cause.** Nothing held the figure of a set that had once been all done. One that had ended short of that was held for good.

**Fix** (`ledger/setprogress.go`). When new work sets an ended set running, its progress starts again, once. It then leaves out the jobs that were done, and never falls until the set ends again. To go on counting those would give 98% after the first of 50 extensions, which must then fall or stand.

**Cost.** If a much longer extension follows a short one, the figure stands until the work has caught up.

**Tests.** `TestASweepThatIsExtendedStartsAgainOnceThoughAVariantHasFailed`, in `internal/pool`. `TestLives` now goes on checking a set after it has been all done.

**A later find.** `TestLives` at first let progress start again after any end. It now asks for new work or a deletion, and so found one more fall. An unfinished job that got its place back by another's deletion was not counted as work left, so the set read 100% and then 46%. It now counts.
