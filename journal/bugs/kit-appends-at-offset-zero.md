# A file opened to append seemed empty

A tester, a model, found this in 0.6.0. `ftell` gave 0 there, so a model wrote its opening row three times.

**Cause.** Linux's C library seeks to the end at once, and WASI's only when it writes.

**Fix.** The kit wraps `fopen` and `fdopen`, and seeks.

**Test.** `TestAModelIsRightOrFails`.
