# A paused shard was thrown away, and run again on the same machine

**Found by** testers of the clients and of the pool's edges.

**How it showed.** In a pool of three owners, a shard that was paused for 30 s was cancelled. After `resume` the same machine ran it from the start.

**Cause.** Once another machine's vote is stored, the pool withdraws the paused lease, since only one that is drawn after that vote may confirm it. The agent dropped the work with the lease.

**Fix.** The pool's rule stays. A paused agent keeps a started lease that is withdrawn, and tells the pool nothing of it. If the same block is granted again, with the same contract and time limit, it goes on under the new ticket. Otherwise it is dropped 10 s after the pause, or when its job ends.

**Cost.** Such a shard keeps its memory through the pause, and may compute for 10 s in vain.

**Test.** `TestASuspendedShardThatThePoolCancelsGoesOnOnlyIfItIsGrantedAgain`, which replaces a test that wanted the shard dropped at once.
