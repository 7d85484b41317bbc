# The kit wraps a const long

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it shows.** In C++, `const long cents = sum;` gave -1,089,934,592 for 7,500,000,000, with no message.

**Cause.** The kit knows a `long` by the name that clang gives its type, which includes `const` and `volatile`.

**Fix.** Those names count too, and so do `int_fast16_t` and `int_fast32_t`, which are longs on Linux.

**Cost.** None.

**Test.** `TestCPlusPlus` and `TestAModelIsRightOrFails` failed without it.

The tester also divided a negative `long` by an `unsigned`. That is unsigned arithmetic in a kernel, and [stays open](kit-misses-unsigned-overflow.md).

**What failed.** At first a negative difference of two `uint_fast32_t` stopped the shard, though it becomes the same `int_fast32_t` as on Linux. A second tester saw that.

**Since 0.8.0** [a `long` has 64 bits](kit-misses-unsigned-overflow.md), so this fix and its test have given way to comparisons with the native build.
