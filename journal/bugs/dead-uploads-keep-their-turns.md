# Dead uploads kept their turns

The testers of the clients and of a record of requests both found this. After a laptop had changed networks twice, or a gateway had frozen, every upload of that analyst got 429 for minutes.

**Cause.** The leader waited for a body without a deadline, while it held one of the analyst's eight turns. Only the gateway had one, and not inside a tunnel.

**Fix.** The leader ends a body that has been silent for 30 s, as for [a stranger's tunnels](stranger-holds-tunnels.md). That alone left five of eight submissions failing beside a frozen gateway: a client that was told to wait for a turn moved on to the next gateway, and lost its patience there. It now stays.

**Cost.** An analyst whose eight turns have all gone silent waits up to 30 s.

**Test.** `TestABodyThatStallsEndsItsConnectionWhetherOrNotItIsRead` in `internal/api`, and `TestARequestThatMustWaitItsTurnStaysWithItsGateway` in `client`.
