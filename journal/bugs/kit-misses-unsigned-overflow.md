# Kit misses unsigned overflow

This bug is open. [The checks of a signed `long`](kit-passes-signed-overflow.md) also miss an explicit cast from a wider integer, which clang does not check.

**Found by** a reviewer, a model, in reading [an earlier record](../porting-kit.md).

**How it shows.** In a ported model an unsigned `long` or a `size_t` wraps at 32 bits with no message, so the pool can seal another answer than the native build's. A negative `long` that is divided by an `unsigned` is one too: -300 / 10u gives 429,496,699. Its check sees only the conversion, which is the same as in a harmless `size + offset`.

**Cause.** C defines that wrapping, and hashes depend on it, so the kit traps only signed overflow.

**What was tried.** clang's `-fsanitize=unsigned-integer-overflow` reports `while (n--)`, and reported three additions in the usual string hash of one short name. Those have the same type, and operands as large, as a sum that is lost. So stopping at them would fail ordinary models.

**Why no check can do it.** With 32 bits, `(size_t)-6 + 10` and `4294967290 + 10` are one addition of the same bits. The first is 4 on Linux too, and the second is not. So a check either misses the lost sum or stops the sound model. Only a `long` of 64 bits would mend it. A build for `wasm64-wasi` does not link, since Debian has no C library for it, and the sandbox has no such memory.

**Test.** `TestKnownBug_kit_misses_unsigned_overflow`, in `kit`, is expected to fail.
