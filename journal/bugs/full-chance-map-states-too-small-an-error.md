# Full mode's map of chances stated too small an error

A tester, which was a model, found it in 0.6.0. A polder that floods once in 16,000 years had a stated error of 7%, and ran from 0.6 to 1.5 times the truth.

**Cause.** The error was measured only on cells that a reference flood wets, and the rarest of those has 10,000 years. The 7% was the channel's, which is always wet: it was the scatter of the weights, which cancels in a chance.

**Fix.** Cells that only the years wet count too, with an error from the weights of their few years. The others' error leaves out the weights' own scatter, and allows for one year as a loss's does. That allowance alone, which the tester proposed, changed nothing here. It costs one sort of the years and one pass over the cells.

**Test.** `TestFullModesMapOfChancesHoldsWhereFewYearsFlood`.
