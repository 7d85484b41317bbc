# A deleted job's file stayed in a pack that another job needed

**Found by** a model that read the fix of [an input that outlived both of its jobs](same-input-outlives-both-jobs.md).

**How it showed.** An analyst submitted a folder of two files, then one of those alone, and deleted the first job. The other file stayed on the disks and in the quota for as long as the second job did.

**Cause.** Chunks are stored in packs of several megabytes, and a pack was kept whole while anything listed it.

**Fix** (`ledger/trimming.go`, `files/trim.go`). From version 4 of the rules, a pack that loses a user and is still listed is noted as loose, and so is each pack at the upgrade. The leader reads its users' indexes, stores the chunks that they need as a new pack, and logs a command that moves them to it. The ledger refuses that command if the users have changed meanwhile.
A download that is under way follows its chunks. A submission that counted on the old pack is checked again.

**Cost.** One log entry for each loose pack, and a copy of those that shrink. Their room comes back about a second after the deletion. That waits while the analyst submits a job, and while the disks have no room for the copy.

An upload that begins just after a deletion may have to send again what is trimmed meanwhile. The first fix spared an uploader's packs for a minute. A tester, a model, showed that an analyst who kept retrying then never got the room back, so that rule is gone.

**Test.** `TestADeletedJobsFileGoesFromAPackThatAnotherJobNeeds`, `TestJobsAreAcceptedWhileTheirPacksAreTrimmed` and `TestATrimMovesAPacksUsersUnlessTheyHaveChanged`.

## In a bucket

The same tester showed that the fix [lost data there](trim-strands-restored-folder.md). A pool that was restored from a data folder older than the deletion looked for the old pack, which had left the bucket. Without a bucket, an older folder has its own copy.

**Fix** (`objects/forward.go`, `files/rescue.go`). Before a trim is logged, the leader leaves an empty file in the bucket whose name leads from the old pack to the new. A leader that lacks objects follows those names, finds its chunks by their hashes, and moves each job and file that is whole again to a new pack. The others, which the later state had deleted, stay lost.
The old pack is deleted only once the floor's mark has passed the new one. So an earlier state always sees that it must [delete nothing](rollback-empties-the-bucket.md). A name is deleted once it leads nowhere. During a move, a leader that lacks the bucket trims nothing once it has heard that another coordinator has it.

Three other ways were weighed, and not built. A pack for each chunk or file would make 100,000 to 400,000 objects and log entries of 100 GB, and would not mend the packs that are stored. To wait until every coordinator has the new pack does not cover earlier copies. To blank chunks in place breaks the pack's hash.

**Cost.** One empty file for each trim. A leader that lacks objects lists those every 30 s. After such a restore, the moved inputs cannot be read until it has copied them. 0.4.0 cannot follow the names.

**Test.** `TestADeletedJobsFileGoesFromABucketAndAnOlderFolderLosesNoOthers`, which fails without either half, `TestARescueMovesOnlyTheUsersThatItMends`, and those in `objects/forward_test.go`.
