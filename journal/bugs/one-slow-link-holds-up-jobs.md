# One slow link held up jobs

Fixed before any release had it.

**Found by** a tester, a model, in [the fixes for slow links](../slow-links.md).

**How it showed.** A job of seconds took many minutes if one keeper, gateway or volunteer had 4 to 10 KB/s, though all others were fast.

**Cause.** The deadlines that those fixes deleted had also led the pool round a slow server. And of the values that a slow volunteer held, only the one that it was sending could be late.

**Fix.** A shipment crawls after 15 s and a second for each MiB. Its chore then tries one other keeper, unless all have been as slow in the last ten minutes. Otherwise it goes on, and the gateway counts as slow. If agents have a faster gateway, the slow one's blocks are run again. A crate now has the cargoes of one gateway. Values that wait behind a late one are late too, and each further copy doubles that wait.

**Cost.** A gateway whose whole link is slow repeats the start of some shipments every ten minutes: 148 MiB were sent for 120. A job makes a crate for each gateway.

**Test.** `TestAChoreLeavesASlowKeeperOnlyForOneThatMayBeFaster`, `TestAValueAtASlowGatewayIsMadeAgainOnlyIfThereIsAnother` and `TestAllThatASlowMachineHoldsIsRunAgainTogether`.
