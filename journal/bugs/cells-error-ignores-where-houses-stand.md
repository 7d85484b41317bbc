# The cells' error ignored where houses stand

What is left of this bug is a limit. A tester, which was a model, found it. A sloping valley stated 7%, and halving its cells moved the loss by 35%.

**Causes.** On split cells, a building had the mean of its cell's four quarters. And houses that first flood once in three years are dry in the 2-year flood, so the years that it stands for seemed not to move.

**Fix.** A building has the water of the quarter that it stands in. In the years before a compared flood reaches it, it moves as in the next one. That valley now states 75%, and cells a quarter of the size move it by 59%.

**What is left.** With two to six houses, 6 of 20 random steep valleys still pass their error. In one the first halving moves the loss by 4%, and the second by 50%, which no single halving can show. `scenarios/known-bug-cells-error-ignores-where-houses-stand.py` is expected to fail.

**Tried.** The water's slope across a cell can cancel what the smaller cells do to its level. So I solved each building in all four quarters of its cell, on those 20 valleys. The width is the median of the stated error over what cells of an eighth of the size do.

| The error | Passed on cells of a quarter | Of an eighth | Width |
|---|---|---|---|
| As it is | 6 | 10 | 1.1 |
| Plus how far the building's quarter is from the four's mean | 3 | 5 | 1.4 |
| The mean's change and that distance, each doubled | 4 | 8 | 1.4 |
| The worst quarter's | 3 | 4 | 1.5 |
| Plus the whole spread of the four | 2 | 4 | 1.8 |
| Twice as large everywhere | 1 | 3 | 1.9 |
| At least 1.5 times what quartered cells do | 0 | 2 | not measured |

None ends it, so none was kept. Those that use the quarters make four times the rows, which a study of 200,000 buildings could not hold. The last makes each compared flood eight times as dear.

**Why no fix is left.** Take any rule that looks at some halvings, and a house whose level still rises at the next one, as it does here. Put its floor just above the water of every grid that the rule solves. All of those then lose nothing, exactly as they do for a house on a hill, and the next grid loses something. A rule could hold both only by giving the house on the hill an error too. Dearer rules make the miss rarer, as the table shows, and none ends it.

**Tests.** `TestTheErrorOfTheCellsFollowsWhereAHouseStandsWithOrWithoutALevee` and `TestTheErrorOfTheCellsTakesInHousesThatFirstFloodBetweenTwoComparedFloods`.
