# Long chain crashes a replay on many cores

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** The replay of a chain of jobs needs a thread for each core and step, and so can crash on a large server.

**Cause.** `workshop.shard` in `replay/remake.go` runs a source while its reader waits inside the engine, which holds a thread and a machine. So it needs cores times days of those (1,413 threads were counted for 351 days on 4 cores). Linux then refuses a thread's signal stack, probably at its default of 65,530 mappings, and wasmtime panics. With a higher limit, Go would end the process at 10,000 threads.

**Fix.** The steps of a chain no longer wait inside the engine. With 40 steps on 16 cores, the command had 18 threads of its own. [The design](../replaying-a-chain.md) has the options and the cost.

**Test.** `TestAChainHoldsFewStepsAndEndsEachShardOnce` counts the shards that are inside an engine at once.
