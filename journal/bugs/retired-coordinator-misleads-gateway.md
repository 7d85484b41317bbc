# A retired coordinator made a gateway forget the pool

**Found** by the tester of the operator's tools.

**How it showed.** After all three coordinators had been replaced, the first booted again. About half of the gateway's restarts then never found the pool.

**Cause.** While the gateway had no leader, any coordinator's list replaced the one that it had learnt.

**Fix.** Only a leader's list takes an address away. Gateways and keepers share that logic, in `peer.Directory`.

**Cost.** A gateway may dial a few retired addresses.

**Test.** `TestOnlyALeaderTakesAnAddressAway`, in `internal/peer`.
