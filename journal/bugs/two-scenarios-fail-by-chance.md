# Two scenarios failed by chance

**Found by** a reviewer, a model. On work that was never released, `doctor` once did not name a vouched machine in time, and `future-epoch-voids-old-receipts.py` once found no pool.

**What was tried.** The second passed 40 runs of 40, five at a time on two busy cores. The first scenario is not in this tree: [its bug](wrong-vouched-job-catches-the-fleet.md) has a test in Go. Neither cause was found.
