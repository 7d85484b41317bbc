# A colleague's screening cost a screened job its votes

**Found by** the project's own work, as what [an earlier fix](others-screening-drops-kept-work.md) left. After any 3,000 later screened jobs, or 3 million of their blocks, a screened job ran again whole in order to be sealed.

**Cause.** Screened jobs had their votes in memory, and the one way to bound that was to drop them.

**Fix** (`ledger/parking.go`). From version 6 of the rules, the oldest are *parked*. Their pages and values stay in the store as they are, and no catch reads them. A request to seal reads them back, and counts every block again.

| Option | Why, or why not |
|---|---|
| A queue for each analyst | With 60 analysts, the bound on memory rises from 0.3 GB to 18 GB. |
| Take from the analyst who has most | A fresh sweep of 500 loses 450 beside the others' stale jobs. |
| Evict pages as for sealed jobs | An open job is read at each start, and is listed under each of its voters. |
| Keep the votes on disk, and drop the values | Every block that has its quorum must still run once, to bring its value. |
| **Keep both on disk** | No run is repeated, and memory is bounded as before. |

**Cost.** The votes take about 100 bytes of disk for each block, and the values count against their analyst's quota, until the job is sealed or deleted. A parked extension keeps its base from being deleted, as any screened one does.
The pool stands still while a job is read back. In single runs on a store in memory, that took 17 ms for 1,000 blocks and 0.44 s for 300,000. So a set's jobs are read back by one command each, which changes nothing that an analyst sees, before the one that seals them all.

**Tests.** `TestAColleaguesScreeningCostsAScreenedJobNoRun`, `TestABanReachesAParkedJobOnceItIsAskedToSeal` and `TestLivesOfParkedJobs`.
