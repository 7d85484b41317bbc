# A killed export started again

The tester of the clients found this. After its terminal had closed, an export fetched everything again, and left a hidden copy for good.

**Cause.** It wrote under a random name, and took the name that the next run looks for only when it returned an error.

**Fix.** It writes under that name from the start, and a lock beside it keeps a second writer out. That one writes a draft of its own, as before.

**Cost.** An empty `.lock` file stays after a kill, until the next run.

**Test.** `TestADownloadIsAlwaysWhereTheNextRunLooksAndHasOneWriter` in `internal/atomicfile`.
