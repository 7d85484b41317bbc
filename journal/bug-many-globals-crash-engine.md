# A kernel with very many globals crashes wasmtime

**Found by** a tester of the engines, a model, with kernels made by hand.

**How it shows.** A kernel is admitted with up to 250,000 globals. If one function uses 70,000 of them, or `ref.func` sets that many, wasmtime panics as it compiles. The job fails, with no wrong answer.

**Cause.** The limit of Cranelift that [data segments](bug-sparse-table-crashes-engine.md) reached: `MemFlagsSetOverflow`.

**Fix.** None has been tried. Admission may not change. At load, such a function could reach its globals through small functions, and `_start` could set the references.

**Test.** `TestKnownBug_many_globals_crash_engine`, which is expected to fail.
