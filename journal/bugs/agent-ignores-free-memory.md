# An agent ignored how much memory was free

**Found by** a tester, a model, who played an office's administrator.

**How it showed.** Other programs filled all but 300 MiB of a desktop's 8 GiB, without using its processor. The agent started a shard that took 1 GiB.

**Cause.** The cap was half of the machine's memory, whatever was in use.

**Fix.** The cap is also at most what is free and what the shards hold, less a sixteenth of the memory. With none left, the agent rests and says why. The cap moves in steps of a 32nd, and rises only after a minute, so that a large fleet does not keep telling its leader of small changes.

**Cost.** Shards count with their limits, so a machine that runs short gives back some that would never have grown so far. A long one keeps its last checkpoint. Programs that fill the memory within the five seconds between two readings are noticed late. What other programs use of a container's own limit is not read.

**Test.** `TestShardsLeaveMemoryForOtherPrograms`.
