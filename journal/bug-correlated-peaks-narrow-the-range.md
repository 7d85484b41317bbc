# Strongly correlated peaks narrow the range

Open.

**Found by** the project's own earlier work as a lead, and reproduced on made-up losses whose true range is known.

**How it shows.** With two gauges and a correlation of 0.9 or more, the top of the 90% range was up to 37% too low, and its bottom further off. The average loss and its standard error are right.

**Cause.** The gauges are refitted independently, and each year is weighted by how much likelier its peaks then are. Two refits often part the peaks by more than any simulated year does, so the weights have no year to rest on.

**Tried.** I blended the peaks into one score, by a least-squares fit to the losses, and weighted the years by that alone. The table has the top of the range as a share of the true one, for losses that follow the river, the sea or their sum, and two seeds each.

| Correlation | Years | As now | Blended |
|---|---|---|---|
| 0.5 | 10,000 | 0.80 to 0.93 | 0.81 to 0.97 |
| 0.9 and 0.95 | 1,000 | 0.63 to 1.07 | 0.71 to 1.01 |
| 0.9 and 0.95 | 10,000 | 0.69 to 0.87 | 0.86 to 1.00 |
| −0.9 | 10,000 | 0.58 to 0.95 | 0.32 to 1.02 |

It helps only with many years, and one score cannot stand for a town that either peak floods alone: the bottom of one range was 7 times too high. So it was not kept. A sure fix would solve more years, with the peaks drawn apart.

**Test.** `TestKnownBug_correlated_peaks_narrow_the_range`, which is expected to fail.
