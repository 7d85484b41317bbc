# Rain was priced before it came

A tester, which was a model, found it in 0.6.0. A rain study's return-period losses were up to 12% above the cost of their own floods.

**Cause.** Runoff of under 0.1 m counts as no depth, and fast mode drew a line from that 0 to the next flood's depth. A building below its cell's ground, or under `least_depth`, had the same leap.

**Fix.** The years job is told the least depth with which each building is wet. The line goes down to that depth, and the building is dry below it. The losses are now within 0.1% of their floods'. It costs a bit for each building and flood, and one more comparison for each depth. Muncie's average moves by 0.03%, toward that of a far finer ladder.

**Test.** `TestNoYearHasWaterThatCountsAsDry`.
