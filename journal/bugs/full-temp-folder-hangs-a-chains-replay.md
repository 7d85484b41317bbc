# Full temp folder hangs a chain's replay

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** If the temporary folder is full, each step of a chain of jobs with large files multiplies the time of its replay.

**Cause.** `replay/remake.go` spill passes over every error, and past 8 GiB it stops for good and evicts nothing.

**Fix.** The files that were used longest ago make room for new ones, so the folder need hold only those in use. If it cannot, and shards have had to run again three times each on average, the replay stops with no verdict, and names the folder. [The design](../replaying-a-chain.md) has the options and the cost.

**Test.** `TestAChainWithNoRoomForItsFilesSaysSo` and `TestTheBoundOnDiskGrowsToWhatAStepNeeds`.
