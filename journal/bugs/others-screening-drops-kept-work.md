# A colleague's screening threw away a failed job's shards

**Found by** a tester, a model. After any 3,000 screened jobs, a failed job had lost its 200 kept shards, and one that had run out of time could not be resumed.

**Cause.** `forgetOldestIdle` kept screened and failed jobs in one queue. A screened job can run again, but a failed one has nothing but its work.

**Fix.** The queue passes over a job that [needs its work](../what-a-job-needs.md).

**Cost.** Such jobs stay in memory until their analyst stops or deletes them. So an analyst who has 3,000 failed jobs with kept shards can submit no more, and is told why.

**Tests.** `TestLives` and `TestAFailedJobKeepsItsShardsThroughOthersScreeningAndABan`.
