# Some gaps pass too much

**Found by** a tester, a model, in measuring what [an earlier fix](gap-without-a-sill-passes-too-much.md) had left.

**How it shows.** A steady flow goes through one gap with no sill, on the terrain's own cells and with the default settings. The table divides that flow by the most that the gap could pass from the level and speed before it, by Bernoulli and with no loss. That is the critical flow, or a drowned weir's. Real gaps pass less still.

| The gap | Passes this much of the most that it can |
|---|---|
| 10 m wide with sheer ends, which the fix covers | 1.00 |
| 100 m wide, and 120 m | 0.93, and 1.32 |
| 16 cells of 1 m wide, and 18 | 0.98, and 2.25 |
| With ends that slope at 1 in 2, or 1 in 3, on cells of 1 m | 2.73, or 2.77 |
| Between a dike and a hillside | 1.98 |
| A bridge of 10 m over a deep channel of 20, 30 and 50 m | 1.62, 1.83 to 1.94, and 0.99 |
| 20 m wide, in a levee beside [a river of 20 or 40 m](streets-are-taken-for-gaps.md) | 1.76, or 1.94 |
| Drowned in 2 m of water, where the drop should be 0.5 m | 1.13 |
| The same, where it should be 0.05 to 0.2 m | 2.07 to 2.11 |

So the land behind fills too soon, and the water before stands too low: 1.1 m where it should be 2 m, at the gap of 18 cells. Earth banks have such slopes, so on a terrain of 1 m few real gaps are covered.

**Cause.** The scheme leaves out the head that it takes to speed water up. `hydro/narrows.go` finds none of the undrowned gaps that pass too much, so they have only friction. It finds the drowned one, but the throat's limit is a free weir's flow, whatever the level behind it.

**Fix.** The solver no longer searches for gaps. Water [pays for the speed that it gains](../flood-speeding-up.md) on every face.

**Test.** `TestEveryKindOfGapPassesWhatBernoulliAllows`.
