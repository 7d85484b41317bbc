# A sum in numpy wrapped at 32 bits

A reviewer, a model, found that the manual only warned of this. A sum of 7,500,000,000 had been sealed as −1,089,934,592.

**Cause.** numpy's default integer is a `long`, which has 32 bits in a kernel.

**Fix.** [The manual's build](../../docs/numpy.md) gives sums 64 bits, and has other signed overflow fail the shard. Users must build their interpreter again.

**Test.** None runs in CI, since the build takes minutes and fetches sources. By hand, the page's commands built a kernel in which eight kinds of sum were right, and nine overflows failed the shard.

Unsigned arithmetic and `np.lcm` [still lose bits](kit-misses-unsigned-overflow.md). An earlier try made `dtype=int` mean 64 bits. numpy's older random functions fill such an array as `long`s, so it was dropped.
