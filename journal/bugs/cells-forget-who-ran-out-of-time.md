# Cells forgot who had run out of time on a shard

**Found by** a tester, a model, on real processes: six cells, of whose 64 machines four were left.

**How it showed.** A shard that always passed its limit of 1 s was still being tried after 90 s. With one cell, its job failed after 4 s. A large pool would do the same with a job that suits few machines, such as one that needs much memory. The reverse happened too: three slow owners in one cell failed a job that another cell could finish.

**Cause.** Abstentions are no votes, so only the dispatcher's task knew of them. A cell with nobody left refers the block or its page to the next, and drops the task. So the count never passed the owners of one cell, and "all owners have tried" meant those of one cell.

**Fix.** A referral carries its tasks' troubles, and counts the cells in a row that had nobody left to try. Under five owners end a job only after every other cell has been one of those. The ledger keeps none of this. So a cell that moves still starts the count again, as a new leader does.

**Cost.** A referral looks once through its job's tasks in that cell. With three or four owners in all, each may try the shard more than once while it goes round.

**Test.** `TestAShardThatNobodyCanFinishFailsItsJobThoughNoCellHasThreeOwners` and `TestThreeOwnersOfOneCellFailNoJobThatOthersCanFinish`. The fleet's simulator had no time-outs before.
