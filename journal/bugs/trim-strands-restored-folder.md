# Trimming a pack lost a sealed job's inputs after a restore

**Found by** the tester of [the trimming of packs](shared-pack-keeps-deleted-files.md), which caused it.

**How it showed.** In a pool with a bucket, one coordinator was down while a job was deleted. The pool was then restored from that one's folder. Another job, which nobody had deleted, could no longer be exported.

**Cause.** The trim deleted the old pack from the bucket, and the restored ledger knew no other.

**Fix.** At first, packs were kept whole in a bucket. Now the restored pool [finds the new pack](shared-pack-keeps-deleted-files.md#in-a-bucket).

**Test.** `TestADeletedJobsFileGoesFromABucketAndAnOlderFolderLosesNoOthers`.
