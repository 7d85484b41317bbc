# Time left was still short

**Found by** a reviewer, a model, in reading [an earlier record](time-left-is-too-short.md).

**How it shows.** A job of under 32 shards, or of 129 to 2,047, showed too little time left if its later shards cost more.

**Cause.** Such a job ran its shards in order, so nothing timed the later ones early.

**Fix.** A job of 129 to 2,047 shards has a region for each 32, up to 16. The table has the median forecast over the truth, in simulation, for costs that rise a hundredfold.

| Regions | 500 shards | 2,000 shards |
|---|---|---|
| 1, as before | 0.19 | 0.15 |
| 4 | 0.56 | not run |
| up to 8 | 0.85 | 0.84 |
| **up to 16** | 1.00 | 1.05 |

**Cost.** Such a job's finished first shards grow up to a third more slowly, as in larger ones.

**Test.** `TestTheTimeLeftIsNearTheTruth`, in `internal/lab/fleetsim`, has both sizes.

**What failed.** The new order failed one seed of `FuzzCellsUnderFaults`. Its checker took a ticket that a new leader sends again to its holder for a second draw. It now leaves out just that case, and a second model has checked the change.

**Under 32 shards.** Four regions took 30 shards from 0.39 to 0.73, and 15 from 0.45 to 0.78. But in that order `TestNoMiscompileStandsAndNobodyIsCaughtForIt` met [a trial's wait for absent owners](small-pools-wait-or-fail.md) and failed, so they are not in use.
Such a job keeps its order, and its forecast instead follows the trend of its costs, once they rise by more than two standard errors (`dispatch/trend.go`). That gives 0.71 and 0.61, where 30 shards that cost alike give 0.62. No lease depends on it. The same test has all three cases.
It cannot foresee a jump in cost that no finished shard hints at.
