# A scenario moved the baseline

**Found** by the model that tested flood studies. Adding `flow_factor = 1.3` at Muncie computed every job again, and moved the baseline by 2.7%.

**Cause.** The scenario lifted the top of the shared ladder, which shifted every rung. That mattered because the ladder was too coarse: extra floods went where most water bent, which is far out in the tail, and none to the small ponds that fill in common years.

**Fix.** Such a scenario gets higher floods of its own. And 32 more extra floods go by the bend times the chance of their band. The table has the worst error in Muncie's average loss against 497 sizes, over eight shifts of the ladder.

| Extra floods | Error |
|---|---|
| 16 by the bend, as before | 1.96% |
| 16 by the bend times the root of the chance | 0.71% |
| 16 by the bend, and 16 with the chance | 0.61% |
| **16 by the bend, and 32 with the chance** | **0.27%** |
| 16 by the bend, and 48 with the chance | 0.31% |

Placing them in two or three rounds was no better. Four made-up towns were within 0.2% already. Muncie's average went from $3.16 to $3.19 million.

**Cost.** Fast mode solves 80 floods for 48. Muncie took 21 CPU-seconds where it took 13 (one run each).

**Test.** `TestAScenarioWithFarLargerFloodsComputesOnlyItself` and `TestExtraFloodsGoWhereTheDepthsJump`.
