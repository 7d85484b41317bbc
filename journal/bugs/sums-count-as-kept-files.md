# Sums counted as kept files

Fixed before any release had it.

**How it showed.** A job had a map of 800 KB and a file of 160 bytes from each shard, and a quota of 120 MiB. It stopped after 65 of 1,000 shards, and said that it wrote more than it had declared. With a `concat` in place of the file, it ended. In another run, the job that made lost files again stopped at the quota, which the lost files still counted against.

**Cause.** A cargo ends with its block's value, and the leader counted all of it as files. A mender took its booking from the first job's order, which declares nothing if no shard ends within 3 s.

**Fix.** A cargo counts as the job's mean so far, within the bounds that its size sets, and then as its share of its crate. Past what the job declared, one that is yet to come counts as the largest of late. With the mean alone, a job that outgrew a 300 MiB disk went on running shards that it could not store, in five runs of eight, and with this in one of six. So files that cannot fit also hold a job to its lowest 256 unfinished shards. A mender books what its shards' crates took.

**Test.** `TestSumsThatComeWithFilesDoNotCountAsFiles` and `TestLostFilesAreMadeAgainWithinAFullQuota`.
