# An unsigned integer wraps at 32 bits in silence

A `long`, a `size_t` and numpy's default integers have 64 bits on Linux, and 32 in a kernel. The kit stops a shard at a signed overflow. It does not see unsigned arithmetic, a shift or a conversion, so every machine agrees on the wrong value, and the pool seals it.

**Why it is open.** C defines that wrapping, and hashes and random generators depend on it. The compiler's check cannot tell those from a mistake, so it would stop sound models. An explicit cast has no check at all.

**What was closed for numpy.** [The first fix](numpy-sum-wraps.md) relied on the compiler's check, and the guide said that all other signed arithmetic fails. Thirty trials on that build showed otherwise. With `a` an array of 2,000,000,000s, `a += 5_000_000_000` gave −1,589,934,592, because numpy adds in 64 bits and then converts. `a[0] * a[1]` gave −1,651,507,200, with only a warning in the log.

[The guide](../../docs/numpy.md) now edits numpy's conversions, its arithmetic on scalars and its left shift, so that each stops the shard when a signed 32-bit result loses bits. The first form of that edit tested only for `long`, and missed shifts of arrays, which run in the loop for `int`. With the edits, 42 ordinary calls of random numbers, shifts, conversions and linear algebra agreed with Debian's own numpy. Unsigned types and `np.lcm` still wrap.

**Test.** `TestKnownBug_unsigned_integer_wraps` in `kit` adds up a `size_t`. No test builds numpy, which needs its sources and several minutes.
