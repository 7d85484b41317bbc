# Cells stopped the long shards of a pool of few owners

**Found by** a tester, a model, who read the rule and then tried it on real processes: 90 machines of four offices, in six cells.

**How it showed.** Four shards of 40 s sealed after 162 s, where two rounds of votes take 80 s. A job of 400 very uneven shards took 92 s in one cell, and had not ended after 170 s in six. Longer shards would have lost far more.

**Cause.** A cell of up to four owners refers a task that has run for 10 s more than four times its expected time, since its only possible voter may never answer. That ends the run. A new job's expected time is zero, and a few owners can have thousands of machines. The wait was meant to double with each cell. For a first vote each cell kept its own count, so it doubled only with each lap.

**Fix.** A task stays while another machine of the cell could take it, since an ordinary rescue ends no run. That lasts until the job's time limit has passed. A referral also carries the count of doublings. The two jobs now take 81 s and 92 s.

**What is left.** If a cell has no second machine for a shard, the run is still stopped, until the wait has doubled to its length. That loses up to twice the shard's time.

**Test.** `TestCellsOfAFewOfficesLetALongShardRun` and `TestEachCellOfOneMachineGivesALongShardTwiceAsLong`.
