# Time left is still short

**Found by** a reviewer, a model, in reading [an earlier record](bug-time-left-is-too-short.md). A part of this bug is open.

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

**What stays open.** A job of under 32 shards. Four regions took 30 shards from 0.39 to 0.73, and 15 from 0.45 to 0.78. But in that order `TestNoMiscompileStandsAndNobodyIsCaughtForIt` met [the wait of a small pool](bug-small-pools-wait-or-fail.md) and failed, so they are not in use. `TestKnownBug_time_left_is_still_short` shows it.
