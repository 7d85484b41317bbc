# A bucket could pass one job's kept file for another's

**Found by** a tester, a model, on 0.6.0.

**How it showed.** The bucket answered for one crate with the bytes of another. The API gave an analyst a colleague's file, with a digest to match.

**Cause.** A crate's rows are read by range, and have only a checksum of their own.

**Fix.** In a pool with a bucket, the routes under `kept` prove the rows against the job's outputs, subtree by subtree. Failing that, they read the whole crate, which is hashed. Later jobs and exports already checked their parts against the result.

**Cost.** Each such request also reads the sums of the subtrees that it touches, and all their rows.

**Test.** `TestABucketCannotPassOneJobsFileForAnothers`.
