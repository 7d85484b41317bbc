# Many small jobs finish fewer shards a second than the aim

This bug is open. It needs work on speed, and no fix has been tried since [the runs that found it](../a-real-day.md).

**Found by** the project's own work. The aim is 20,000 finished shards a second. With many small jobs, a real leader took about 10,000 votes a second.

**Cause.** A job of a thousand shards has a page for each shard, and no block is larger than its page. So each shard takes two or three votes, however busy the leader is. A large job's blocks grow instead.

**A fix to try.** Let one vote cover several pages.

**Test.** `TestKnownBug_votes_fall_short_of_the_brief` counts the votes for each shard in the fleet simulator, with one large job as its control.
