# An expired gateway could not renew with a leader that it did not know

**Found** by the tester of edge cases.

**How it showed.** A spare gateway or keeper that had been off for 90 days stayed out for as long as a coordinator led that had been added since.

**Cause.** Only the leader renews, and a node learnt its address only over a link that an expired certificate cannot open.

**Fix.** A follower redirects the request to its leader.

**Cost.** None.

**Test.** `TestAnExpiredGatewayRenewsWithALeaderThatItDoesNotKnow`, in `internal/node`.
