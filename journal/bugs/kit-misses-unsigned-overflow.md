# Kit misses unsigned overflow

**Found by** a reviewer, a model, in reading [an earlier record](../porting-kit.md).

**How it showed.** In a ported model an unsigned `long` or a `size_t` wraps at 32 bits with no message, so the pool can seal another answer than the native build's. A negative `long` that is divided by an `unsigned` is one too: -300 / 10u gives 429,496,699. Its check sees only the conversion, which is the same as in a harmless `size + offset`.

**Cause.** C defines that wrapping, and hashes depend on it, so the kit traps only signed overflow.

**What was tried.** clang's `-fsanitize=unsigned-integer-overflow` reports `while (n--)`, and reported three additions in the usual string hash of one short name. Those have the same type, and operands as large, as a sum that is lost. So stopping at them would fail ordinary models.

**Why no check can do it.** With 32 bits, `(size_t)-6 + 10` and `4294967290 + 10` are one addition of the same bits. The first is 4 on Linux too, and the second is not. So a check either misses the lost sum or stops the sound model.

**Fix.** C, C++ and numpy are [built with 64-bit types](../porting-kit.md), so the checks are gone. That also mends casts, and [every other bug](kit-passes-signed-overflow.md) of the short `long`. [Rust's `usize`](rust-cuts-a-usize.md) followed.

**Cost.** Models must be built again, and the kit builds its libraries on first use.

**Test.** `TestIntegersAreAsWideAsOnLinux` and `TestCPlusPlusAgreesWithGNUs`, in `kit`.
