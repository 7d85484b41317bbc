# A revoked keeper read from a coordinator that was loading

The tester of the edges found this. A revoked keeper kept asking for an object, and got it while a coordinator restarted or rejoined.

**Cause.** The list of revoked names is in the ledger, and an empty ledger lists nobody. The objects' folder was served from the start.

**Fix.** A coordinator serves added keepers only while it is ready, as `/readyz` means it (`node/revocation.go`). That also covers one that is cut off, or restarts from before the revocation. Gateways needed no such rule, since only a serving leader gives them anything.

That left a follower that lags up to five seconds late, as `TestKnownBug_revoked_keeper_reads_from_a_late_follower` shows. To close that, it would have to ask the leader about each request. So the leader's hellos now list the revoked names, and they do not queue behind the log.

**Cost.** Added keepers read from the other coordinators while one catches up, and from none during an election.

**Test.** `TestACoordinatorThatMayHaveMissedARevocationServesNoKeeper` in `internal/node`, and `TestAFollowerThatAppliesNothingHearsOfARevocation` in `internal/replica`.
