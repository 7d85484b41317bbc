# `precision` with `years_per_shard` panicked

**Found** by the model that tested flood studies. With shards of 40 years, the second round ended in an index out of range.

**Cause.** Rounds had a round number of years, which the shard need not divide, and the job dropped the rest.

**Fix.** Every round, the first too, is rounded up to whole shards.

**Cost.** None.

**Test.** `TestEachRoundOfAPrecisionIsWholeShards`.
