# C++'s `>>` gave the largest long

**Found by** a model, in reading what [an earlier fix](kit-reads-a-large-long-as-negative.md) had left.

**How it showed.** `in >> cents` read 3000000000 as 2147483647, and a model that does not ask the stream went on.

**Cause.** The check is inside the C++ library, which only marks the stream as failed.

**Fix.** `kit/c++` reads a `long` or an unsigned one as a `long long`, and fails the shard if it does not fit. Streams of wide characters are not covered.

**Test.** `TestCPlusPlus`, in `kit`.

**Since 0.8.0** [a `long` has 64 bits](kit-misses-unsigned-overflow.md), so this fix and its test have given way to comparisons with the native build.
