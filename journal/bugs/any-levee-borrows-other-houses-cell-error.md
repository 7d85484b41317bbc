# Any levee borrowed other houses' error of the cells

A tester, which was a model, found it. A wall that clearly saves was said to make no clear difference.

**Cause.** [A scenario with levees](scenario-borrows-the-baselines-cell-error.md) placed its buildings on split cells in one way, and the baseline in another.

**Fix.** [Both place them alike](cells-error-ignores-where-houses-stand.md).

**Test.** `TestTheErrorOfTheCellsFollowsWhereAHouseStandsWithOrWithoutALevee`.
