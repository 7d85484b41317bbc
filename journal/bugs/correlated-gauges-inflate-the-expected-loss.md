# Correlated gauges inflated the expected loss

A tester, which was a model, found it in 0.6.0. With a creek and the sea at a correlation of 0.7, and 20 years of record, the expected loss was up to 25 times too high.

**Cause.** A refit multiplied each year's weight by a ratio of the copula's densities, which has no bound. The range cut those few refits off, but the mean did not.

**Fix.** The factors are raked: the years of each group of a peak's bands are scaled to the weight that its own gauge's refit gives them. No year can then outweigh its group. A study with several gauges makes up to 24 more passes over its first 16,384 years for each refit.

| Tried | Expected loss at a correlation of 0.9, as a share of the true one | Worst mean top of a range with 100 years |
|---|---|---|
| No bound | 1.11 to 56 | within the test's 0.88 to 1.2 |
| Each band capped at twice its weight | 0.83 to 0.97 | 0.70 |
| Raking each band | 0.83 to 1.02 | 0.81, and 1.27 |
| Raking groups of 10 years | 0.84 to 1.01 | 0.84 |
| **Raking groups of 25 years** | 0.88 to 1.01 | within the test's bounds |

The first three rows have 12 seeds, and the others 6.

**Test.** `TestAHarmlessGaugeLeavesTheExpectedLoss`.
