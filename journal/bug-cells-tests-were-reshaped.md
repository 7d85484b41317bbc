# Tests of cells were reshaped

This weakness of the tests is open. A reviewer, a model, found it in reading their history.

**How it shows.** `TestCellsSlowNoSmallJobOrGroup` times more shards since a few passed its limit, and `TestAFaultSearchReachesEveryCellBeforeTheSeal` seats its liars in one office.

**A fix to try.** Bound the slowest small job too, and keep a case with scattered liars.
