# Paging skips a running study

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A list of jobs that is read in pages can skip or repeat a study that changes meanwhile.

**Cause.** `listJobs` in `internal/api/listing.go` puts a set's row at its newest job (`newestOf`), which moves past the page's cursor. The cursor does not say where the list began.

**Fix.** A page's `next` now carries a mark of each set that has had its row and has older jobs (`internal/api/bookmark.go`). Any other set gets its row at the first of its jobs that the list comes to. The pool stores nothing for this. A list of the deleted jobs in the set's record could not do it, since it does not say whether a job went before or after a page passed it.

**Cost.** `next` is eight characters longer for each such set.

**Test.** `TestPagesHaveOneRowForEachSetThoughItsJobsComeAndGo` and `FuzzBookmarks`, in `internal/api`.

**What stays open.** A set has its row at one of its jobs. So it is skipped if all its jobs ahead of the page are deleted, while it lives on through a newer job or has none. Past 900 marks the list falls back on the earlier rule. An index of sets by the start of their runs would mend both, and list [empty sets](bug-empty-sets-escape-the-quota.md) too. `TestKnownBug_paging_skips_a_running_study` shows the first.
