# Tests of cells were reshaped

A reviewer, a model, found this in reading their history.

**How it shows.** `TestCellsSlowNoSmallJobOrGroup` times more shards since a few passed its limit, and `TestAFaultSearchReachesEveryCellBeforeTheSeal` seats its liars in one office.

**Fix.** The first also holds the slowest job of each kind to twice that of one cell. Eight cells gave 0.6, 0.8 and 1.2 times as much. The second has its case of scattered liars back, with its rate and size, on twelve seeds.

**Cost.** A few seconds of testing.

**Test.** Both pass with no change to the product.
