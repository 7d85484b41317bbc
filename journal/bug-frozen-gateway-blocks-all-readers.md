# A frozen gateway blocked all readers

**Found by** a tester, a model.

**How it showed.** A gateway froze while it fetched 256 MiB of kept files. No job could then read any, through any gateway.

**Cause.** The leader sends only so many bytes of them at a time, and its writes had no deadline.

**Fix.** A write that stands still for a minute fails.

**Cost.** Readers wait for that minute, and again if more of that gateway's fetches were in line. A tester once saw 128 s with 16 large ones.

**Test.** `TestSendingToAFrozenGatewayEnds`, in `internal/coordinator/files`.
