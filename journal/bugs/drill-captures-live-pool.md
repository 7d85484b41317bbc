# A restore drill took a seat in the real pool, and then its gateways

[One timeline](../timeline.md) has since replaced this fix.

**Found by** a tester of the operator's tools, a model. The guards against [a second founding](first-coordinator-founds-again.md) caused it.

**How it showed.** The operator copied three folders for a drill, and gave them other addresses. The real c2 was down. The drill's empty c2 joined the real pool, and voted there. When the drill was repeated on that host, the gateway took it for a restore, and a sealed job was gone.

**Cause.** A coordinator called the addresses in `added.toml` and `members.toml`, whatever its `node.toml` said. To the leader it was c2 with a new address and an empty disk.

**Fix.** Such a note's addresses count only if it has the coordinator's own address as `node.toml` does. Its names still count, so no second pool is founded.

**Cost.** A coordinator with both a new address and an empty disk joins by itself only if its `node.toml` lists [one that is running](moved-empty-coordinator-misses-leader.md). Otherwise it needs `pool add-coordinator`.

**Test.** `TestAnEmptyCoordinatorOfADrillTakesNoSeatInTheRealPool`, in `internal/node`.
