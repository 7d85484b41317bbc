# A wide, slanting levee seemed to pass too little

**Found** by the model that tested this round's flood fixes. A crest 8 to 10 m wide, on cells of 1 or 2 m and at 45° to 60°, passed 0.74 to 0.83 of a weir's flow, where the manual allowed 15%.

**Cause.** The reference was wrong, and the solver right. The test's levee crosses a channel from wall to wall, and took the length of its edge for the weir's. But all the water must cross the shortest line on the crest between the walls, and no line passes more than the critical flow. On a wide, slanting crest that line runs from one edge to the other. In the failing case it is 63.5 m, for an edge of 80 m, so no water could pass over 0.79.

These crests are 10 m wide, on cells of 1 m. The miss halves as the channel doubles, so it lies at the ends.

| Angle | Channel | Flow, as a share of a weir's along the edge | Shortest line ÷ edge |
|---|---|---|---|
| 0° | any | 0.95 | 1 |
| 30° | 40 m | 0.94 | 0.90 |
| 45° | 40 m | 0.85 | 0.84 |
| 45° | 80 m | 0.89 | 0.92 |
| 60° | 20 m | 0.64 | 0.62 |
| 60° | 40 m | 0.79 | 0.79 |

Friction takes about 5% of each: at n = 0.012 the square crest passes 1.00.

**Fix.** The solver is unchanged. The test and the manual take the shortest line.

**Test.** `TestAWideSlantingLeveePassesAWeirsFlowOverItsShortestLine` has the failing case, and allows 10%.
