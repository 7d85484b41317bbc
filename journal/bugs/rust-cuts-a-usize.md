# Rust cuts a usize

This bug is open. It is what [the fix for C](kit-misses-unsigned-overflow.md) leaves.

**How it shows.** `7_500_000_000_u64 as usize` is 3,205,032,704 in a kernel. Arithmetic that overflows fails the shard, but only with the manual's `-C overflow-checks=on`.

**Cause.** Rust's targets for WASI have 32-bit addresses, and its checks do not cover `as`.

**What is left to try.** Rust has no target `wasm64-wasi`, and its standard library would need a port. The kit could then link it as it does C.

**Test.** `TestKnownBug_rust_cuts_a_usize`, in `kit`, is expected to fail.
