# A model that ran out of memory was sealed

A tester, a model, found this in 0.6.0. A failed `calloc` gave address 0, which a kernel can write to, so a grid's last rows shared one place.

**Cause.** WebAssembly has no guard page.

**Fix.** The kit fails the shard at any allocation that fails, even if the model would have coped. The first 64 KiB must also still be zero when the model ends.

**Test.** `TestAModelIsRightOrFails`.

`-fsanitize=null` was rejected, since it misses `p[5]` and stops `&v[0]` of an empty vector. A read through a null pointer [still gives zeros](kit-differs-in-corners.md).
