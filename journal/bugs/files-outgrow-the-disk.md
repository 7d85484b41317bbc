# Files outgrew the disk

**Found by** a reviewer, a model, in reading [an earlier record](sums-count-as-kept-files.md).

**How it showed.** A job whose kept files outgrew the disk could go on running shards that it could not store.

**Cause.** Only the leader's forecast stopped a job's leases. The disks could refuse a crate first.

**Fix.** A job that keeps files gets no lease while the disks have no room, or for 10 s after they have refused one of its objects.

**Test.** `TestAJobWhoseCratesTheDisksRefuseRunsNoMoreShards`.
