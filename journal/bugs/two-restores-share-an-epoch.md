# Two restores of one backup got the same epoch, and the same folder of the bucket

**Found by** a model, as a lead. Real processes then showed it.

**How it showed.** A pool was restored on a host whose clock was ten hours ahead, and then backed up. That backup was restored twice, on fresh hosts with right clocks. Both copies got one epoch, and so one folder to delete from. No loss was seen.

**Cause.** Only the date tells two restores apart, and it counts for nothing while the backup's epoch is later.

**Fix** (`backup/restore.go`). A restore lists the bucket, and is dated after the last folder that a pool has used.
A random step would need no listing, but gateways follow the latest epoch, and would refuse half of all second restores.

Two copies can still meet in one epoch if the bucket cannot be listed, if the first has stored nothing yet, or by a `pool new-epoch` while the epoch is ahead of the clock. The folder's marks then guard it as they do after a start on earlier copies of the disks.

**Cost.** One listing for each restore. The audit log may date a restore later than its host's clock did.

**Test.** `TestARestoreSupersedesWhatAnyNodeHasSeen`, in `internal/coordinator/backup`.
