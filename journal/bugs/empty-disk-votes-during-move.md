# During a move to a bucket, an emptied coordinator voted without the objects

**Found** by a tester, a model, on 0.4.0. Its script was lost, so the bug was reproduced from its description, on real processes of 0.4.0 and of this round's code.

**How it showed.** A sealed job's kernel was on the disks of A and B. B and C had been given the bucket, and the leader A had not. B was emptied, and `doctor` soon said that all three were up. When A's disk was lost, the job no longer exported.

**Cause.** A coordinator with a bucket always called itself complete, though only the leader copies objects in, and only if it has the bucket.

**Fix.** A learner with a bucket lists it, copies in what the ledger wants and the bucket lacks, and is complete only then. Any epoch's folder counts, so a restore copies nothing twice. Waiting for the leader to do it was rejected: the operator restarts that one only once the learner votes.

**Cost.** One listing of the bucket for each rejoin, and no rejoin ends while the bucket is down.

**Test.** `TestALearnerFillsTheBucketBeforeItVotes`, in `internal/objects`.
