# A sum in numpy wrapped at 32 bits

The guide had only an outline for building numpy, and a warning: a sum of 7,500,000,000 had been sealed as −1,089,934,592.

**Fix.** [The guide](../../docs/numpy.md) now has commands, which were run as written in an empty folder. They give sums 64 bits, and compile numpy with the kit's check of signed overflow, so other arithmetic fails the shard.
Some forty calls of sums, random numbers, linear algebra and sorting then agreed with Debian's own numpy to nine places, and ten that overflow all failed.

**What failed.** Making `dtype=int` mean 64 bits takes one line, and would mend `astype(int)`. But numpy's older random functions fill such an array through a pointer to `long`.
`np.random.binomial(100, 0.3, 3)` then gave 128,849,018,909, with no message. Only the comparison with native Python showed that, and the edit was dropped.
