# Strongly correlated peaks narrowed the range

Fixed.

**Found by** the project's own earlier work as a lead, and reproduced on made-up losses whose true range is known.

**How it showed.** With two gauges and a correlation of 0.9 or more, the top of the 90% range was up to a quarter too low, however many years there were. With 100 years it could be 40% too low at any correlation. The average loss was right.

**Cause.** The gauges are refitted independently, and each year is weighted by how much likelier its peaks then are. Two refits often part the peaks by more than any simulated year did, or make a flood common that no year met. The weights then had no year to rest on.

**Fix.** [Weighted years](../flood-weighted-years.md) reach far into the tail. And where a peak's correlation with those before it passes 0.71, half of the years scatter it as far as those move it: by 0.95 in place of 0.31, at a correlation of 0.95.
A refit's factor now comes from each year's own scores, and not from the middle of its bands.

The table has the ends of the average's range as shares of the true ones, over six seeds, or two with 8,192 years. The losses follow the river, the sea, three peaks' sum, the greater of two, or the lesser.

| Correlation | Years | Top before | Top now | Bottom now |
|---|---|---|---|---|
| 0.5 | 1,000 | | 0.90 to 1.08 | 0.91 to 1.41 |
| 0.95 | 1,000 | 0.75 to 1.18 | 0.91 to 1.12 | 0.93 to 1.30 |
| 0.95 | 10,000 before, and 8,192 now | 0.81 to 1.13 | 0.99 to 1.06 | 0.98 to 1.19 |
| −0.9 | 1,000 | 0.76 to 0.86 | 0.85 to 1.04 | 0.71 to 1.12 |
| −0.9 | 10,000 before, and 8,192 now | 0.87 to 0.93 | 0.93 to 0.99 | 0.99 to 1.06 |
| any | 100 | under 0.6 at worst | 0.56 to 1.62 | 0.14 to 1.66 |

What is left is mostly noise. With 100 years it is large, as that of the average is: in the worst case the average had a standard error of 29%, and over 40 seeds the top was 1.03 of the true one on average.
The worst bottoms are of a loss that needs both peaks, where the true bottom is under a tenth of the top.

**What failed.** The release before raked the factors towards each gauge's own chances. On weighted years that narrows a range again. For a town that either peak floods, at 0.95 and with 1,000 years, the top was
0.80 to 0.87 with raking and no wider scatter, 0.86 to 0.93 with both and a scatter of 0.7, and 0.98 to 1.16 with that scatter alone. Raking is in 1e91748, and is gone.
Scattering every year, and not half, gave steadier bottoms, but left too few years where the loss is: one interval held in only 82% of seeds.

**Test.** `TestCorrelatedPeaksKeepTheirRange` now has the town that either peak floods, whose test was expected to fail.
