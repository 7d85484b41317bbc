# A kernel with very many globals crashed wasmtime

**Found by** a tester of the engines, a model, with kernels made by hand.

**How it showed.** A kernel is admitted with up to 250,000 globals. If one function used 70,000 of them, wasmtime panicked as it compiled, and the job failed. Trying other shapes showed the same for a function that names 70,000 passive data segments, and for 70,000 globals that hold references, even null ones that nothing uses.

**Cause.** The limit of Cranelift that [data segments](sparse-table-crashes-engine.md) reached: `MemFlagsSetOverflow`. Each global and segment is a kind of memory access, and wasmtime sets all references in one function of its own.

**Fix.** Admission may not change, so the mend is at load, for wasmtime alone (`rewrite/crowds.go`). A function with over 10,000 different accesses makes each through a small function. Over 10,000 references move into a table, which `_start` fills.

The tester of this fix found that the table's own segment could pass the limit of 100,000, and so failed a kernel that 0.4.0 ran. One with so many segments now keeps its references in globals.

**Cost.** Such a function pays a call for each access. With 70,000 of them, compiling took up to 0.9 GB, so a larger one meets the stated limit on compiling. Other kernels are compiled as before, and no contract changes.

**Test.** `TestOneFunctionMayNameVeryManyGlobalsOrSegments`, which aborts without the fix.
