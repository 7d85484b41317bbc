# A restore drill on a retired host locked the gateways out of the real pool

**Found by** a tester, a model, who tried to break [the fix for hosts that return after a restore](dead-hosts-return-after-restore.md). That fix made it last.

**How it showed.** A backup was tried on a retired coordinator's host, whose address the gateways' settings still had. They left the healthy pool for the drill, and refused the real leader ever after.

**Cause.** A gateway took any later epoch at first sight.

**A fix that failed.** A later epoch whose coordinators shared no address with the pool's counted only once the pool had had no leader for 15 s. Another tester of the operator's tools broke that twice. The time was that of the gateway, so one that was frozen for 20 s followed the drill. And a new gateway, whose settings list every host that was ever planned, followed whichever leader it heard first. A sealed job was then gone, with no halt.

**A second fix that failed.** A gateway or keeper refused such a stranger until the operator had changed its list of coordinators, and no other pool answered there. A tester broke that with [an emptied coordinator](emptied-coordinator-joins-drill.md) and [a stopped gateway](stopped-gateway-follows-drill.md), and it [refused a real restore](restore-in-the-guides-order-is-refused.md).

**Fix.** [The operator says whether a restore is a drill](emptied-coordinator-joins-drill.md).

**Test.** `TestNoGatewayOrKeeperOfThePoolFollowsADrill`, in `internal/node`.
