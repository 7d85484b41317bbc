# A shift or a constant overflowed a long in silence

A tester, a model, found this in 0.6.0. `size << 20` and a static `100L * 365 * 24 * 3600` both went negative.

**Cause.** The kit checked only arithmetic at run time.

**Fix.** It also checks shifts and conversions. Its handlers read the type's name and stop only for a `long`, so `byte << 24` and hashes work as on Linux. A first pass over each file finds constants. The heat example runs as fast as before, within the noise, but each file is parsed twice.

**Test.** `TestAModelIsRightOrFails` and `TestAConstantThatALongLosesIsRefused`.

clang checks no explicit cast between integers, and unsigned arithmetic cannot be told from a hash, so those still lose bits.

**Since 0.8.0** [a `long` has 64 bits](kit-misses-unsigned-overflow.md), so this fix and its test have given way to comparisons with the native build.
