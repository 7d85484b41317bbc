# A restored pool waited for a coordinator that had been left out

**Found by** a tester of the operator's tools, a model. The guard against [a copy from before the pool grew](copy-from-before-growth-leads-alone.md) caused it.

**How it showed.** One host was gone for good. The operator listed another in its place, and followed the guide's restore. No leader ever came.

**Cause.** The guide's `chown` makes the restored files count as copies, and a copy waits for every coordinator in `members.toml`. A restore left that note as it was.

**Fix.** A restore writes its own coordinators into the note.

**Cost.** None.

**Test.** `TestARestoredPoolDoesNotWaitForFormerCoordinators`, in `internal/node`.
