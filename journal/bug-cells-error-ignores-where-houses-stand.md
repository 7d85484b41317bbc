# The cells' error ignored where houses stand

This bug is partly open. A tester, which was a model, found it. A sloping valley stated 7%, and halving its cells moved the loss by 35%.

**Cause.** On split cells, a building had the mean of its cell's four quarters.

**Fix.** It has the water of the quarter that it stands in. That valley now states 34%, a little short still.

**Test.** `TestTheErrorOfTheCellsFollowsWhereAHouseStandsWithOrWithoutALevee`. `scenarios/known-bug-cells-error-ignores-where-houses-stand.py` is expected to fail.
