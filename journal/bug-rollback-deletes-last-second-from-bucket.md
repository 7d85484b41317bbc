# Rollback deletes last second from bucket

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-rollback-empties-the-bucket.md).

**How it shows.** A pool that is started on earlier copies of its disks can delete a later state's objects from the bucket, if they were all stored in that state's last second.

**Cause.** The mark that proves a later state follows a put on a timer, after the put has been confirmed.

**A fix to try.** Write the mark before confirming the first put after a quiet spell.

**Test.** `TestKnownBug_rollback_deletes_last_second_from_bucket`, in `internal/objects`, is expected to fail.
