# The deviation of weighted years fell to zero

A tester, which was a model, found it in 0.6.0. `SDLoss` ran from 0 to 114,000 by the seed, for 69,700.

**Cause.** Both moments were divided by the number of years, and not by the sum of their weights. That moved the variance by a share of the square of the mean.

**Fix.** The deviation is taken from the tabled floods, about their own weighted mean. It now runs from 66,900 to 73,400. There is no cost.

**Test.** `TestTheDeviationOfWeightedYearsDoesNotDependOnTheirMean`.
