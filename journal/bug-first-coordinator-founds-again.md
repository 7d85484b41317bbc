# An emptied first coordinator founded a second pool

**Found** by the tester of the operator's tools, and by the tester that checked clients' histories.

**How it showed.** In a pool that had grown from one coordinator to three, the first one started on an empty disk before it heard the others. It founded a pool with the same keys, confirmed writes alone, and the gateways left the real pool for good.

**Cause.** Only `node.toml` said whether to found a pool, and that file never learnt that the pool existed or had grown. Gateways followed the highest term of any pool.

**Fix.** Three guards, since each can be lost. A coordinator notes its pool's members in `members.toml` beside its keys, once the pool has committed anything, and then never founds. `add-host` writes `added.toml` into the operator's copies of older folders, and a founder waits until those coordinators are up and empty too. Gateways and keepers note when their pool was founded, and refuse a younger one that no operator has restored.

Clearing `founder` in `add-host` was rejected: a pool that gets a host before its first start would never start. So was telling pools apart by their Raft group, which a restore changes.

One case passes all three: every founder and gateway is set up afresh, from a copy of the folder that is older than `add-host`. A receipt then halts that pool.
It also needs the later coordinators to be down or cut off, since a lone founder waits 0.5 s for their calls. A second look found no way to close it: every byte that those hosts hold, and all that they hear, is as at the pool's first start. Only a one-time step by the operator could tell the two apart, and the guide's set-up has none. `TestKnownBug_first_coordinator_founds_again`, in `internal/replica`, fails on it.

**Cost.** A pool whose data folders are all emptied now waits, and says which file to delete. A coordinator that is planned before the first start must be up for it. The ledger has one new field.

**Test.** `TestTheEmptiedFounderOfAGrownPoolWaitsAndRejoins` and `TestGatewaysAndKeepersRefuseASecondPoolUntilItIsRestored`, in `internal/node`.
