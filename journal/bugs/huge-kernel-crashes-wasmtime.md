# Huge kernel crashes wasmtime

**Found by** a reviewer, a model, in reading [an earlier record](many-globals-crash-engine.md).

**How it shows.** A kernel with nearly 100,000 segments and 70,000 references crashes wasmtime's compiler.

**Cause.** Such a kernel has no segment to spare for the table that would take its references out of its globals.

**Fix.** That segment only declared the functions that the table refers to. If there is no room for it, exports now declare them. That is after admission, so no hash changes.

**Test.** `TestOneFunctionMayNameVeryManyGlobalsOrSegments`, whose last case now has 70,000 references.
