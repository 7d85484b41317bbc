# A file that was uploaded twice was lost to a pool restored from an older folder

**Found by** the tester of [the trimming of packs in a bucket](shared-pack-keeps-deleted-files.md), a model.

**How it showed.** A script sent the same kernel and input again for a second job, which was deleted. After a restore from a folder that was older than that, the first job could not be exported.

**Cause.** A file moved to its newest copy even if the first was sound, and the first then left the bucket.

**Fix** (`files/blobs.go`). In a bucket, the leader has a file keep its copy unless that is known to be lost. The new copy goes instead.

**Cost.** There, a second upload mends a file only once the pool has noticed its loss. The fix holds from version 4 of the rules.

**Test.** `TestAFileThatIsUploadedAgainKeepsItsFirstCopyInABucket`, which failed without the fix, and the tester's script.
