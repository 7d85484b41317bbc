# Huge kernel crashes wasmtime

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-many-globals-crash-engine.md).

**How it shows.** A kernel with nearly 100,000 segments and 70,000 references crashes wasmtime's compiler.

**Cause.** Such a kernel has no segment to spare for the table that would take its references out of its globals.

**A fix to try.** Fall back on wazero when wasmtime's compiler dies.

**Test.** `scenarios/known-bug-huge-kernel-crashes-wasmtime.py` is expected to fail.
