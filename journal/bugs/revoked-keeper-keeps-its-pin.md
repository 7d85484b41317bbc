# A revoked keeper kept its pin

The tester of the edges found this. A keeper's key opened a request that holds off all deletion. After the keeper was revoked, deleted jobs' files stayed for as long as that request did.

**Cause.** Keepers were checked only as a request began. Gateways' requests were watched, but not their shipments, and a read or write that was under way heeded nothing.

**Fix.** Every request of a keeper or a gateway is watched five times a second, and its connection is cut once its name is revoked. The leader also forgets a revoked keeper's greeting at once, where it gave it tasks for two more seconds.

**Cost.** Five looks a second for each request that lasts, where a gateway's had one.

**Test.** `TestARevokedKeeperLosesWhatItHasUnderWay` in `internal/node`.
