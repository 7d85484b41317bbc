# A restore named files that were only moved

**Found by** the author of [an earlier fix](restore-does-not-read-the-bucket.md), a model.

**How it shows.** A job was named as incomplete, and then came back whole.

**Cause.** A later deletion had moved its files to another object of the bucket. Only the running pool followed such a move.

**Fix.** The restore runs the pool's own rescue on its ledger in memory, before it asks who lacks anything.

**Cost.** A restore that lacks an object lists the bucket twice more.

**Test.** `TestARestoreDoesNotNameAJobWhoseFilesWereOnlyMoved`, in `internal/node`.
