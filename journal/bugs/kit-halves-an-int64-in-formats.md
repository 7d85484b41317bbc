# A format halved an int64_t

A tester, a model, found this in 0.6.0. `%ld` read −5 as 4294967291, and printed `7 7` as `7 0`.

**Cause.** An `int64_t` is a `long` on Linux, and a `long long` in a kernel.

**Fix.** The kit refuses to build a format that has the wrong one of these sizes. Such a model needs an edit.

**Test.** `TestAFormatOfAnotherSizeIsRefused`.

**Since 0.8.0** [a `long` has 64 bits](kit-misses-unsigned-overflow.md), so this fix and its test have given way to comparisons with the native build.
