# Fewer cores were not applied to running shards

**Found by** a tester of the clients and the agent.

**How it showed.** After `agent set --cores 1`, three long shards went on computing.

**Cause.** All shards but guests shared one gate, which closed only at no cores. Less memory was not applied either.

**Fix.** Each shard has its own gate, and one function opens as many as there are cores, for the oldest. With less memory, the latest leases that no longer fit are given back, since a suspended shard keeps its memory.

**Cost.** Lowering `--memory` loses the work of those shards.

**Test.** `TestFewerSlotsSuspendTheLatestShards` and `TestLessMemoryGivesTheLatestLeasesBack`.
