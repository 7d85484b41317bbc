# A range passed all that can be lost

A tester, which was a model, found it in attacking [the list of errors](../flood-errors.md). A house that can lose 800,000 had a range up to 1,133,000.

**Cause.** Near a leap, a return period's margin is the whole leap, and that was added to an end which lay beyond it.

**Fix.** That margin moves no end past every refit, or past a longer period's.

**Tests.** `TestARangeStaysAmongItsRefits` and `TestRangesRiseWithTheirPeriods`.
