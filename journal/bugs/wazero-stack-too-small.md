# wazero could not run a kernel at half of the depth limit

**Found by** the tester `replay`, a model, on 0.4.0 (3).

**How it showed.** A recursive function with hundreds of calls in its body ran on wasmtime, and gave "stack overflow" on wazero. A pool without cgo never ended the job.

**Cause.** wazero never reuses a stack slot, so a frame grows with its function's length, which the depth limit does not count. Its stack stops growing at 50 MB, and that is a constant.

**Fix.** A shard that overflows there runs again on wazero's interpreter, whose frames hold just what the limit counts. So the spares form a chain: wasmtime, wazero's compiler, its interpreter.
The interpreter's own limit of 2,000 frames is a variable meant for the linker to set, and `engine/interpreter.go` raises it by name.

**Cost.** Such a shard runs tens of times slower, and may need a longer time-out. It takes 4 KiB of Go's stack for each frame, so up to 512 MiB, which an agent does not book against its memory. No other shard changes.

**Tests.** `TestLongFunctionsRecurseToTheLimitOnEveryEngine`, in this process and in a child. The tests of bits, limits, stopping and suspending now run on the interpreter too.
Under the race detector its frames are twice as large, and the deepest case passed Go's limit on a stack, so that is raised as well.
