# Paging skipped a running study

**Found by** a tester, a model, on release 0.6.0.

**How it showed.** A list of jobs that was read in pages could skip or repeat a study that changed meanwhile.

**Cause.** A set's row stood at its newest job, which could move past the page's bookmark.

**Fix.** A set's row stands where its latest run began. The bookmark has the log index of the first page, and a set remembers where its last 100 runs began, so a rerun does not move it in that list.

| Option | Why, or why not |
|---|---|
| The bookmark marks each set that has had its row | Built first, and removed. It skipped a set that lost all its older jobs, held only 900 marks, and showed no [empty set](empty-sets-escape-the-quota.md). |
| A set stands where it was first opened | A study that runs today could be on the last page. |
| An index of sets in the store | A pool in mid-upgrade would lack it, and need a second way to list. |
| **A directory in memory** (`ledger/setlists.go`) | Chosen. It serves under any rules. |

**Cost.** A leader reads all sets' records once, at its first list or new set, and keeps a small row for each. A list is refused if a study was run over 100 times since its first page. Runs are remembered only once the rules have risen.

**Tests.** `TestPagesHaveOneRowForEachSetThoughItsJobsComeAndGo`, `TestAStudyThatIsRunAgainComesFirstAndIsNeverSkippedInSilence` and `FuzzBookmarks`, in `internal/api`. `TestLives` checks the directory after each step, through crashes and upgrades.
