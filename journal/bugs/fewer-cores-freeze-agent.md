# Lowering `--cores` froze an agent's shards

**Found by** the tester of the clients, a model, as it tried to break [an earlier fix](fewer-cores-not-followed.md).

**How it showed.** After `--cores 12` and then `--cores 1` on four cores, the agent computed nothing, while it said that it worked.

**Cause.** A job's child process had a slot for each core, and a suspended shard keeps its slot. The one shard that the agent let go on could be waiting for one.

**Fix.** The child has a slot for every shard that an agent can run. Slots are filled on first use, and the agent already bounds its shards and their memory.

**Cost.** With more `--cores` than the machine has, that many shards of one job now really run at once.

**Test.** `TestSuspendedRunsKeepNoOtherOutOfACell`.
