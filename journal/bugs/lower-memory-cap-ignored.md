# Shards that did not fit a lowered `--memory` still started

**Found by** the tester of the clients, a model, as it tried to break [an earlier fix](fewer-cores-not-followed.md).

**How it showed.** With a cap of 128 MiB, queued leases and those in the spool ran in 480 MiB.

**Cause.** Only running shards were shed, and any shard could start when nothing ran. The pool alone compared a job with the cap, when it granted the lease.

**Fix.** The agent gives back every lease whose shards are larger than its cap: when it takes one from the pool or the spool, when the cap falls, and when a rest ends.

**Cost.** None.

**Test.** `TestNoShardStartsThatIsLargerThanTheCap`.
