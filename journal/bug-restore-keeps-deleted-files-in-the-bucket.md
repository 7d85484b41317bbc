# Restore keeps deleted files in the bucket

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A restore leaves a second copy of every object in the bucket, which no deletion removes.

**Cause.** `intake.store` (`internal/coordinator/backup/intake.go`) writes to `Bucket.folder`, whose epoch is zero in a restore. The restored leader copies from there (`otherEpochs.Read` in `internal/objects/bucket.go`), and deletes only in its own folder.

**Test.** `scenarios/known-bug-restore-keeps-deleted-files-in-the-bucket.py` is expected to fail.
