# A gateway that was off during a replacement followed a drill

**Found by** the tester of [the rule that kept drills apart](paused-gateway-follows-drill.md).

**How it showed.** A spare gateway was stopped, a coordinator was replaced, and a drill ran at the old one's address. In 11 of 16 starts the spare served the drill. An analyst's receipt from there then halted the real pool.

**Cause.** Its noted roster still had the retired address, so the drill was no stranger to it. A new gateway that reached only the drill followed it too.

**Fix.** [A drill now has certificates that the pool's nodes refuse](emptied-coordinator-joins-drill.md), and gives no receipts. That entry has the cost.

**Test.** `TestNoGatewayOrKeeperOfThePoolFollowsADrill`, in `internal/node`. The tester's script is in `scenarios/`, and now does what the restore's refusal says.
