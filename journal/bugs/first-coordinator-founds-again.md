# An emptied first coordinator founded a second pool

**Found** by the tester of the operator's tools, and by the tester that checked clients' histories.

**How it showed.** In a pool that had grown from one coordinator to three, the first one started on an empty disk before it heard the others. It founded a pool with the same keys, confirmed writes alone, and the gateways left the real pool for good.

**Cause.** Only `node.toml` said whether to found a pool, and that file never learnt that the pool existed or had grown. Gateways followed the highest term of any pool.

**Fix.** Three guards, since each can be lost. A coordinator notes its pool's members in `members.toml` beside its keys, once the pool has committed anything, and then never founds. `add-host` writes `added.toml` into the operator's copies of older folders, and a founder waits until those coordinators are up and empty too. Gateways and keepers note when their pool was founded, and refuse a younger one that no operator has restored.

Clearing `founder` in `add-host` was rejected: a pool that gets a host before its first start would never start. So was telling pools apart by their Raft group, which a restore changes.

One case passes all three: the founder and one gateway are set up afresh, from a copy of the folder that is older than `add-host`, while the later coordinators are down. The other gateways refused that second pool, but it went on confirming writes through the fresh one. Now [gateways and keepers keep a receipt](rollback-undoes-revocation.md), and show it also to a leader that they refuse. So any one of them halts the second pool, as a client's receipt does.

**What stayed in release 0.5.0.** If none of them is up, compare two runs.

1. The founder and a gateway are set up from the `pool` folder, for the first time.
2. They are set up from the same folder again, while all that has met the first pool is down.

Both start from the same bytes, and hear only each other. The guide promises a pool in the first run, so any program founds one in the second. The difference must come from outside, and three sources were weighed.

| Source | Why it fails |
|---|---|
| The date | A founding that expires refuses a pool that is set up a while after `init`, yet allows a second one until then. |
| A mark in the `pool` folder | `add-host` writes one. This run uses a copy from before that. |
| A command that founds | The operator who repeats the set-up repeats that command too, and every set-up by the released guide would stop. |

The second pool is empty, so it knows no analyst's token, and gives no wrong answer about a job.

**The fix for that.** The table missed a fourth source: a permit for one use, which `init` leaves beside the operator's config, and which the operator's first command spends. A host that is set up afresh does not have it, and neither does a copy of the `pool` folder from after that command. An even older copy has it, and founds a pool only if its own config is used while no server that is up knows of one, which is a first set-up in every way. See [timeline.md](../timeline.md).

**Cost.** A pool whose data folders are all emptied now waits, and says which file to delete. A coordinator that is planned before the first start must be up for it. The ledger has one new field.

**Test.** `TestAFounderThatIsSetUpAfreshFoundsNoSecondPool`, `TestAPermitFoundsNothingIfAnyNodeKnowsOfAPool`, `TestAWitnessHaltsTheFirstHostOfAGrownPoolThatIsPutBack`, `TestTheEmptiedFounderOfAGrownPoolWaitsAndRejoins` and `TestGatewaysAndKeepersRefuseASecondPoolUntilItIsRestored`, in `internal/node`.
