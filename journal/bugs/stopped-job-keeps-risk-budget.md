# A stopped job kept the long job's risk budget

A model tester showed on real processes of 0.4.0 that a job stopped at 500 shards or fewer was sealed on two votes a block, though such a job is promised three. Its script is lost.

**Cause.** The shorter job's record is a copy of the longer one's, budget and all.

**Fix** (`ledger.limitBudget`). From rules 4 the shorter job gets no more than one submitted at its size, and its blocks are counted again. The stop carries the job's slots, since those bear on the budget too.
The budget is now worked out in whole numbers, because coordinators of two architectures must agree on it.

**Cost.** A job that is stopped short waits for up to one more run of each block.

**Test.** `stop-limits-budget.txt`, whose last part shows the old behaviour under rules 3.
