# A drill refused its own gateway

**Found by** a tester, a model, on release 0.6.0.

**How it showed.** A trial restore could not be reached if its gateway had the name of one that the real pool had revoked.

**Cause.** The ledger lists revoked gateways by name, and did not know under which keys.

**Fix.** The leader notes the pin of the pool's first keys in the ledger. One that finds another pin there forgets the ledger's gateways, within a second.

**Cost.** One more entry in each pool's log. A backup of an earlier release does not say whose keys it had, so its revocations must stay: try a new backup, or give the drill's gateway another name.

**Test.** `TestADrillKnowsNoneOfThePoolsRevokedGateways`, in `internal/node`.
