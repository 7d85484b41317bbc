# A stranger held tunnels open

The tester of the edges found this. 300 tunnels each sent the head of a POST, with no token, and then nothing. All were open three minutes later, and held memory in the gateway and the leader.

**Cause.** The server reads the body of a request that it has refused, and inside a tunnel nothing gave that read a deadline.

**Fix.** Every body that reaches the API gets a deadline of 30 s, which only a handler's read renews (`api/body.go`). So a stranger gains nothing by trickling either.

**Cost.** None for a client that keeps sending. The gateway had the same limit outside tunnels.

**Test.** `TestABodyThatStallsEndsItsConnectionWhetherOrNotItIsRead` in `internal/api`.
