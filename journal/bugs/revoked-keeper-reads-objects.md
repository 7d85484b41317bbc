# A revoked keeper read from a coordinator that was loading

The tester of the edges found this. A revoked keeper kept asking for an object, and got it while a coordinator restarted or rejoined.

**Cause.** The list of revoked names is in the ledger, and an empty ledger lists nobody. The objects' folder was served from the start.

**Fix.** A coordinator serves added keepers only while it is ready, as `/readyz` means it (`node/revocation.go`). That also covers one that is cut off, or restarts from before the revocation. Gateways needed no such rule, since only a serving leader gives them anything.

That left a follower that lags up to five seconds late. Listing the revoked names in the leader's hellos cut that to 0.5 s, the time that a follower takes to notice that it is cut off. That list is gone again: a coordinator now asks the leader before each request of a keeper, and five times a second while one is under way. The leader answers after a round of heartbeats, so no clock or pause matters. Under a leader of 0.4.0, a follower goes by its own ledger.

**Cost.** Each request of an added keeper waits for two more round trips between coordinators. Added keepers read from the other coordinators while one catches up, and from none during an election, which also ends their transfers.

**Test.** `TestACoordinatorThatMayHaveMissedARevocationServesNoKeeper` and `TestAFollowerThatHasJustBeenCutOffServesNoRevokedKeeper`, in `internal/node`.
