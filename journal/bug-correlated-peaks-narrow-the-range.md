# Strongly correlated peaks narrow the range

Partly fixed. The range is no longer far too high, but is still too narrow.

**Found by** the project's own earlier work as a lead, and reproduced on made-up losses whose true range is known.

**How it showed.** With two gauges and a correlation of 0.9 or more, the top of the 90% range was up to 37% too low. More seeds showed that it could also be several times too high. The average loss and its standard error were right.

**Cause.** The gauges are refitted independently, and each year is weighted by how much likelier its peaks then are. Two refits often part the peaks by more than any simulated year does, so the weights have no year to rest on, or all rest on one.

**Fix.** Each gauge's own chances under its refit are known exactly, so the weights are raked towards those.
The table has the ends of the average's range as shares of the true ones: the top for each of six seeds, and the bottom as their mean.
The losses follow the river, the sum of two peaks, the greater, the lesser, or a levee that both load. The last two are left out for −0.9.

| Correlation | Years | Top before | Top now | Bottom before | Bottom now |
|---|---|---|---|---|---|
| 0 | 10,000 | 0.80 to 1.17 | 0.80 to 1.12 | 1.02 to 1.15 | 1.03 to 1.18 |
| 0.4 and 0.7 | 10,000 | 0.88 to 1.42 | 0.89 to 1.11 | 0.96 to 1.11 | 0.99 to 1.11 |
| 0.95 | 1,000 | 0.67 to 2.92 | 0.75 to 1.18 | 0.48 to 0.87 | 0.89 to 1.79 |
| 0.95 | 10,000 | 0.68 to 2.69 | 0.81 to 1.13 | 0.80 to 0.98 | 0.94 to 1.61 |
| −0.9 | 1,000 | 0.70 to 1.10 | 0.76 to 0.86 | 1.04 | 1.16 to 1.17 |
| −0.9 | 10,000 | 0.78 to 1.19 | 0.87 to 0.93 | 1.02 to 1.03 | 1.03 to 1.05 |

**Still open.** No weights can stand for years whose peaks lie further apart than any that was solved. So the top is up to a quarter too low. The bottom is too high, by most where only both peaks together do damage.
The range of the 100-year loss errs in the same ways. With only 100 years, the top can be 40% too low or more at any correlation. A sure fix would solve more years, with the peaks drawn apart.

**What failed.** Blending the peaks into one score helped only with many years, and made the bottom of one range 7 times too high.
Pricing what raking cannot reach, by a fit of the loss to one rising part for each peak, brought the top within 16% for a loss that follows the river.
But a second reader found that it made one bottom 2.4 times too high, and gave a levee that never adds to a year's loss a range that included a rise.

**Cost.** Four more passes over the groups of years, for each refit. The ranges of studies with several peaks move. At a correlation of 0.95, a bottom that was a little low can now be too high.

**Test.** `TestCorrelatedPeaksKeepTheirRange` fails without the fix, and `TestAScenarioThatNeverLosesMoreCostsNoMoreUnderAnyRefit` with the fit. `TestKnownBug_correlated_peaks_narrow_the_range` has a town that either peak floods, and is expected to fail.
