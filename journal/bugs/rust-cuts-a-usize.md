# Rust cut a usize

This is what [the fix for C](kit-misses-unsigned-overflow.md) had left.

**How it showed.** `7_500_000_000_u64 as usize` was 3,205,032,704 in a kernel, with no message. Wrapping arithmetic, `usize::MAX`, the hash of any slice and a random range of `usize` also differed from the native build's.

**Cause.** Rust's targets for WASI have 32-bit addresses, and its checks of overflow do not cover `as`.

**Fix.** `kit/rustc` and `kit/cargo` compile for [a target of our own](../porting-kit.md#rust), on which a `usize` has 64 bits.

**Cost.** Models must be built again, with Rust 1.85.

**Test.** `TestRustAgreesWithItsNativeBuild` and `TestCargoBuildsAModelsCrates`, in `kit`.
