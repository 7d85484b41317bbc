# Kit misses unsigned overflow

This bug is open. [The checks of a signed `long`](bug-kit-passes-signed-overflow.md) also miss an explicit cast from a wider integer, which clang does not check, and C++'s `>>`.

**Found by** a reviewer, a model, in reading [an earlier record](porting-kit.md).

**How it shows.** In a ported model an unsigned `long` or a `size_t` wraps at 32 bits with no message, so the pool can seal another answer than the native build's. A negative `long` that is divided by an `unsigned` is one too: -300 / 10u gives 429,496,699. Its check sees only the conversion, which is the same as in a harmless `size + offset`.

**Cause.** C defines that wrapping, and hashes depend on it, so the kit traps only signed overflow.

**What was tried.** clang's `-fsanitize=unsigned-integer-overflow` reports `while (n--)`, and reported three additions in the usual string hash of one short name. Those have the same type, and operands as large, as a sum that is lost. So stopping at them would fail ordinary models.

**A fix to try.** Have `submit` offer the comparison with a native run.

**Test.** `TestKnownBug_kit_misses_unsigned_overflow`, in `kit`, is expected to fail.
