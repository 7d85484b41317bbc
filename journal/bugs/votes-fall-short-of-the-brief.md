# Many small jobs finish fewer shards a second than the aim

**Found by** the project's own work. The aim is 20,000 finished shards a second. With many small jobs, a real leader took about 10,000 votes a second.

**Cause.** A job of a thousand shards has a page for each shard, and no block is larger than its page. So each shard takes two or three votes, however busy the leader is. A large job's blocks grow instead.

**Fix.** Such a job gets [larger pages](../larger-pages.md), and in a line it takes the cost of the job before it as a hint that does not age.

**Test.** `TestALineOfSmallJobsTakesHalfAVoteAShard` counts the votes for each shard in the fleet simulator, with one large job as its control.
