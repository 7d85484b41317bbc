# The cells' error ignored where houses stand

This bug is partly open. A tester, which was a model, found it. A sloping valley stated 7%, and halving its cells moved the loss by 35%.

**Causes.** On split cells, a building had the mean of its cell's four quarters. And houses that first flood once in three years are dry in the 2-year flood, so the years that it stands for seemed not to move.

**Fix.** A building has the water of the quarter that it stands in. In the years before a compared flood reaches it, it moves as in the next one. That valley now states 75%, and cells a quarter of the size move it by 59%.

**What is left.** With two to six houses, 6 of 20 random steep valleys still pass their error. In one the first halving moves the loss by 4%, and the second by 50%, which no single halving can show. `scenarios/known-bug-cells-error-ignores-where-houses-stand.py` is expected to fail.

**Tests.** `TestTheErrorOfTheCellsFollowsWhereAHouseStandsWithOrWithoutALevee` and `TestTheErrorOfTheCellsTakesInHousesThatFirstFloodBetweenTwoComparedFloods`.
