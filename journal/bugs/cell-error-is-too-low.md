# Cell error is too low

**Found by** a reviewer, a model, in reading [an earlier record](loss-moves-with-the-cells.md).

**How it showed.** The stated error from the size of a study's cells can be a third of the true one.

**Cause.** The check takes the 10-, 50- and 500-year floods, and sets their changes against each other. On a low coast most of the loss comes from commoner ones.

**Fix.** The check also takes the 2-year flood, and adds up the sizes of the changes. On six lagoons, cells a third of the size moved the loss by 0.3 to 2.2%, and the study said 2 to 8 times as much.

**Cost.** One more flood on split cells, which is the smallest, and in fast mode one on whole cells.

**Test.** `TestTheErrorOfTheCellsHoldsWhereCommonFloodsDoTheDamage`.
