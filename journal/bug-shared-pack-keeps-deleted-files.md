# A deleted job's file stayed in a pack that another job needed

**Found by** a model that read the fix of [an input that outlived both of its jobs](bug-same-input-outlives-both-jobs.md).

**How it showed.** An analyst submitted a folder of two files, then one of those alone, and deleted the first job. The other file stayed on the disks and in the quota for as long as the second job did.

**Cause.** Chunks are stored in packs of several megabytes, and a pack was kept whole while anything listed it.

**Fix** (`ledger/trimming.go`, `files/trim.go`). From version 4 of the rules, a pack that loses a user and is still listed is noted as loose, and so is each pack at the upgrade. The leader reads its users' indexes, stores the chunks that they need as a new pack, and logs a command that moves them to it. The ledger refuses that command if the users have changed meanwhile.
A download that is under way follows its chunks. A submission that counted on the old pack is checked again.

**Cost.** One log entry for each loose pack, and a copy of those that shrink. Their room comes back about a second after the deletion. That waits while the analyst submits a job, and while the disks have no room for the copy.

An upload that begins just after a deletion may have to send again what is trimmed meanwhile. The first fix spared an uploader's packs for a minute. A tester, a model, showed that an analyst who kept retrying then never got the room back, so that rule is gone.

**Test.** `TestADeletedJobsFileGoesFromAPackThatAnotherJobNeeds`, `TestJobsAreAcceptedWhileTheirPacksAreTrimmed` and `TestATrimMovesAPacksUsersUnlessTheyHaveChanged`.

**Still open in a bucket.** The same tester showed that the fix lost data there (trim-strands-restored-folder). A pool that was restored from a data folder older than the deletion looked for the old pack, which had left the bucket, and so lost the inputs of a job that nobody had deleted.
To wait until every coordinator has the new pack would not cover earlier copies of the disks. So the fix is undone for buckets: `TestABucketKeepsEachPackThatAJobHasNeeded` checks that, and `TestKnownBug_shared_pack_keeps_deleted_files` shows what stays.
A cure needs a restored pool to find chunks in packs that its ledger never knew. Without a bucket, an older folder has its own copy of the old pack.
