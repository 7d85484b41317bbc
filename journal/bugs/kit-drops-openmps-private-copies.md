# The kit dropped OpenMP's private copies

A tester, a model, found this in 0.6.0. A loop marked `private(depth)` overwrote that variable, and gave 1,200 for 500.

**Cause.** The kit dropped `-fopenmp`, so the pragmas were ignored.

**Fix.** clang compiles the pragmas, and `kit/src/openmp.c` answers its calls as a team of one thread. A construct that it lacks fails to link.

**Test.** `TestOpenMPKeepsItsMeaning`.
