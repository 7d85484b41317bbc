# A sum in numpy wrapped at 32 bits

A reviewer, a model, found that the manual only warned of this. A sum of 7,500,000,000 had been sealed as −1,089,934,592.

**Cause.** numpy's default integer is a `long`, which has 32 bits in a kernel.

**Fix.** 0.7.0 gave sums 64 bits, and had other signed overflow fail the shard. Unsigned arithmetic and `np.lcm` still lost bits. An earlier try made `dtype=int` mean 64 bits, but numpy's older random functions fill such an array as `long`s. Now [a `long` has 64 bits](kit-misses-unsigned-overflow.md), and all those edits are gone. Users must build their interpreter again.

**Test.** `TestNumpyAgreesWithDebians`, in `kit`. It needs the flag `-numpy`, and CI leaves it out, since the build takes minutes.
