# An atomic sum wrapped

A tester, a model, found this in an unreleased fix. A `long` that was added up under `omp atomic` went negative.

**Cause.** Once [the pragmas were compiled](kit-drops-openmps-private-copies.md), that sum was an instruction which clang does not check.

**Fix.** One thread needs no atomics, so clang reads copies of the files without that pragma. `omp.h` also has more of the calls that models make under `#ifdef _OPENMP`.

**Test.** `TestOpenMPKeepsItsMeaning`.

**Since 0.8.0** [a `long` has 64 bits](kit-misses-unsigned-overflow.md), so this fix and its test have given way to comparisons with the native build.
