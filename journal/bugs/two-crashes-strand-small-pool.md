# Crashes left a small pool waiting for ever

A tester who checked a record of clients' requests found this on 0.4.0, and a reader of the code had suspected it for time-outs. The script was lost. We reproduced it by killing one of three agents' sandbox four times in one shard: the job asked for a fourth owner for good.

**Cause.** Owners who could not finish a block got one more try, and the job failed only once three had abstained. With two votes and one such owner, neither happened.

**Fix** (`dispatch/trouble.go`). They try again at once, and then after pauses of 2, 8, 32 and more seconds. After three tries the others' votes may close the block, as if that owner were absent.
If they are too few, the job fails after five tries and keeps its work, unless another owner has been seen in the last ten minutes.

**Cost.** A shard that one of three owners can never finish takes up to five time-outs.

**Tests.** `TestCrashesCostASmallPoolOnlyTime` and `TestAShardThatOneOfThreeOwnersCannotFinishEnds`. The transcript `one-crash.txt` had pinned the endless wait.

## Two more ways, which the tester of this fix found

- **outsider-keeps-group-job-waiting.** The job waited for any other connected machine, even one outside its group or too small for it. Now only those count that could run it (`TestAMachineThatCannotHaveAJobDoesNotKeepItFromFailing`).
- **third-owner-gives-back-job-waits.** Once a pair of one class needed a closing, a third owner who gave a shard back held it up for good. A machine that has given back one block three times, or three in a row, now counts as absent (`TestTwoOwnersSettleWhatTheThirdKeepsGivingBack`).
  Where two may not close a block, the job still waits for another owner, and says so.
