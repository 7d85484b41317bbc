# A frozen gateway blocked all readers

**Found by** a tester, a model.

**How it showed.** A gateway froze while it fetched 256 MiB of kept files. No job could then read any, through any gateway.

**Cause.** The leader sends only so many bytes of them at a time, and its writes had no deadline.

**A first fix** failed a write that stood still for a minute. Readers then waited for that minute, and again if more of that gateway's fetches were in line. A tester saw 128 s with 16 large ones.

**Fix.** Each gateway also has its own 128 MiB, in place of 256 MiB that all shared.

**Cost.** With over two gateways, the leader may hold more of those files in memory. One gateway fetches two of the largest at a time, and not four.

**Tests.** `TestSendingToAFrozenGatewayEnds` and `TestAFrozenGatewaysFetchesHoldUpNoOther`, in `internal/coordinator/files`.
