# A rollback deleted the last second from the bucket

**Found by** a reviewer, a model, in reading [an earlier record](rollback-empties-the-bucket.md).

**How it showed.** A pool that was started on earlier copies of its disks deleted a later state's objects, if they were all stored in that state's last second.

**Cause.** The leader deleted every listed object that its ledger did not want, once the floor had passed it. A state that ends before its floor has risen leaves no mark that would stop this.

**What failed.** Release 0.7.0 spared unknown objects only at the first listing after all coordinators had restarted. Hosts that go back with their memory have not restarted. Doubting every unknown object was tried then too, but the ledger did not remember what it had dropped, so a deleted job's files stayed.

**Fix.** The leader deletes only what the ledger has named as dropped. From version 7 of the rules, the store keeps each such name until the leader logs that the object is erased. Any other object gets the mark `in-doubt-TIME-NAME`, and stays for 30 days. It cannot stay for ever, since it may be a part of a deleted job. A pool that knows its disks to be copies still keeps its newest unknown objects for good, under `kept-NAME`.

**Cost.** An object whose put was given up stays for 30 days, even if its job is deleted. A pool with a bucket logs up to four more entries a second while it deletes, and stores about 90 bytes for each object that waits.

**Tests.** `TestAnObjectThatTheLedgerHasNotDroppedStaysUnderOneDoubt` and `TestAnUnknownObjectGoesOnceNoLaterStateCanBeMeant`, in `internal/objects`. `TestADroppedObjectIsRememberedUntilItIsErasedFromTheBucket`, in `internal/pool/ledger`. `TestADeletedJobsFileGoesFromABucketThatWasDownUntilAfterARestart`, in `internal/api`.
