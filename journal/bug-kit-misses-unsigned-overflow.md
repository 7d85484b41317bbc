# Kit misses unsigned overflow

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](porting-kit.md).

**How it shows.** In a ported model an unsigned `long` or a `size_t` wraps at 32 bits with no message, so the pool can seal another answer than the native build's.

**Cause.** C defines that wrapping, and hashes depend on it, so the kit traps only signed overflow.

**A fix to try.** Trap implicit truncation, and have `submit` offer the comparison with a native run.

**Test.** `TestKnownBug_kit_misses_unsigned_overflow`, in `kit`, is expected to fail.
