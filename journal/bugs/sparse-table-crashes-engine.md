# A kernel with a sparse table crashed wasmtime

**Found by** a tester of the engines, a model. 0.4.0 has it too.

**How it showed.** A Go kernel with a table of 40,000 structs, each with one field set, was admitted. Then wasmtime panicked, so `run`, `replay` and the job on a pool failed. With 20,000 it ran.

**Cause.** Go's linker makes a data segment of each row, and admission joins segments only over gaps of 256 bytes. wasmtime 48 compiles one function that places them all, and Cranelift runs out of room for that function's kinds of memory access (`MemFlagsSetOverflow`).

**Fix.** Admission may not change, so the mend is at load, for wasmtime alone (`rewrite/placing.go`). Over 10,000 active segments are packed into one passive segment, and `_start` first copies each to its place, in order. Segments keep their indexes, and are empty afterwards, as placed ones are. Joining over wider gaps was not chosen: it could add gigabytes of zeros, and cannot join segments that code names.

**Cost.** A call for each segment as a shard starts. Other kernels are compiled as before, and no contract changes.

**Test.** `TestVeryManyDataSegmentsArePlaced`, which aborts without the fix. The same limit was also reached by [globals](many-globals-crash-engine.md).
