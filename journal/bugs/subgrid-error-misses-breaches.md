# A sub-grid's error missed breaches

A tester, which was a model, found it. Behind a levee, a 100-year loss was 326,080 ± 15,097, for 197,183 on every cell.

**Cause.** The floods that compare a sub-grid with the finest cells had levees that hold.

**Fix.** A sub-grid is compared by the same floods and the same code as split cells are. So it has breaches, and its maps have errors too.

**Cost.** Five more floods on the finest cells if levees can fail, and five for each reach that is opened alone. Scenarios with the same floods now share them.

**Test.** `TestTheErrorOfASubgridIsInTheLossesAndMapsBehindABreach`.
