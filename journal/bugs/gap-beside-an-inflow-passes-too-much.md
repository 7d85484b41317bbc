# A gap beside an inflow passes too much

**Found by** a tester, a model, in trying [the limit on speed](../flood-speeding-up.md) against Bernoulli.

**How it shows.** A bridge narrows a level channel of 40 m, on cells of 5 m. The table divides its flow by the critical flow of the head before it. Release 0.7.0 had only friction here too.

| It leaves open | In the cell after the inflow's | In the next | 20 cells away |
|---|---|---|---|
| 10 m | 2.22 | 1.09 | 1.03 |
| 20 m | 1.57 | 1.42 | 1.11 |

**Cause.** A cell that an inflow feeds has no limit, and its water counts as having paid for three times the square of the speed at which it leaves. The cells of the sea follow the same rule.

**Left to try.** Give such water the mean speed of all the inflow's cells, and not each cell's own.

**Test.** `TestKnownBug_gap_beside_an_inflow_passes_too_much`.
