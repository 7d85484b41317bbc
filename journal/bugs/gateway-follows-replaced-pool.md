# A gateway follows the pool that a restore replaced

Part of this bug is open.

**Found by** a reviewer, a model, in reading [an earlier record](dead-hosts-return-after-restore.md).

**How it showed.** Most coordinators and a gateway were down during a restore. They came back as the old pool, and confirmed jobs that the restored pool lacked.

**Cause.** Only a gateway or keeper that had met the restored pool knew its epoch. That pool never called the hosts that it had given up, and they ignored its epoch if they called it.

**Fix.** `recover` puts the address of each coordinator that it asked into the roster, and the leader calls those four times a second. A leader that hears of a later generation halts its pool, at once if it has just been elected, and otherwise within a second. The halt is in its ledger, so it lasts. The call offers no seat, or an emptied old host could take its successor's.

**Cost.** The leader dials the old addresses for as long as the pool lasts. Coordinators of earlier releases [ignore the call](replaced-pool-of-an-earlier-release-goes-on.md).

**What stays, and why no fix is possible.** Take two runs in which A, B, C and a gateway stop. In the first, B, C and the gateway start again. In the second, the pool is first restored without them, and the restored pool is down or cut off when they start. They have the same bytes and hear the same in both. In the first they must serve, since that is a plain restart of a majority. So they serve in the second too, until the restored pool, a node that has met it or a client's receipt reaches them.

**Tests.** `TestARestoredPoolHaltsTheOneThatItReplaced`, in `internal/node`. `scenarios/known-bug-gateway-follows-replaced-pool.py` fails on what stays.
