# The kit read a large long as negative

A tester, a model, found this in 0.6.0. `atol` and `%ld` read 3000000000 as −1294967296.

**Cause.** The overflow is inside the C library, which the kit's checks do not cover.

**Fix.** The kit wraps `atol`, `strtol`, `strtoul`, `lround`, `lrint` and `scanf`, and fails the shard if the value needs more than 32 bits.

**Test.** `TestAModelIsRightOrFails`.

C++'s `>>` was [mended later](kit-stream-cuts-a-long.md).

**Since 0.8.0** [a `long` has 64 bits](kit-misses-unsigned-overflow.md), so this fix and its test have given way to comparisons with the native build.
