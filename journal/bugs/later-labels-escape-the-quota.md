# Later labels escaped the quota

**Found by** a tester, a model, in trying [the fix that left it](empty-sets-escape-the-quota.md).

**How it showed.** Labels that were added to studies with no job could pass their analyst's quota: 4 MB under one of 1 MiB.

**Cause.** The quota was checked only when a set was opened.

**Fix** (`api/sets.go`). It is also checked when a change makes such a set's labels longer. The tester's script now keeps 1,020,000 bytes.

**Cost.** An analyst who is over their quota cannot label a study until it has a job.

**Test.** `TestSetsWithNoJobAreListedAndLimited`, in `internal/api`.
