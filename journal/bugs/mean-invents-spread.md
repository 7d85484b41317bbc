# A table gave a deviation of 101 for a true 1

**Found by** the project's own earlier work, and shown by a tester, a model, on 0.4.0.

**How it showed.** Values of 1,700,000,000 ± 1 gave a deviation of 101.3, with no mark.

**Cause.** The sums of squares cannot hold so small a spread, and the reader printed the bound on their rounding in its place.

**Fix.** The deviation and the error are given only where rounding leaves them right to about 3%. Otherwise their cells are empty. The true value is not in the stored sums, so no reader can give it.

**Cost.** A constant other than 0 also gets empty cells, since its sums cannot be told from those of a small spread.

**Test.** `TestMeansOverTwoMillionShards`.
