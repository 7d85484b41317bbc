# After a ban, a stop kept 3 of a failed job's 200 shards

**Found by** a tester, a model.

**Cause.** A ban reopens blocks, and a failed job gets no more runs. A stop's length ended at the first block that was not settled.

**Fix.** `KeptShards` counts each block that has ever met the job's assurance. The shorter job takes the reopened blocks over, and collects their votes. `TestLives` showed that a job which failed just after a ban could keep nothing at all, so a failure asks the same function.

**Cost.** A stop after a ban takes a few more runs.

**Tests.** `TestLives` and `TestAFailedJobKeepsItsShardsThroughOthersScreeningAndABan`.
