# A dispute left another block unsettled, though it had its quorum

**Found by** `TestLives`, with seed 4949. No release had it.

**Cause.** A challenge to a seal waits for the other compiler only while its job has no dispute. Nothing counted such a block again once another had disputed the job.

**Fix** (`ledger/dispute.go`). A new dispute has its job's open blocks counted again.

**Test.** `TestADisputeEndsTheOtherBlocksWaitForTheOtherCompiler`.
