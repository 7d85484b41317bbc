# Making NaNs canonical only where they can be seen

Processors disagree on the sign and payload of a NaN that arithmetic makes. Without a rewrite, 48 of the 341
instructions that we probe gave other bits than the deterministic profile, and the probes' hashes differed between
amd64 and arm64, and between the two engines on amd64. With it, all four agree, and so did V8 in a trial.

## Options

Time against plain wasmtime on a shared 32-core machine. The first row is a median of seven; the others are the best of
25, in two runs, and their plain side also paid for a new instance and real files, so about 0.9 means "no cost".

| Way | C solver | C loop | calls | Go solver |
|---|---|---|---|---|
| wasmtime's own NaN mode | 2.2 | 5.8 | 3.5 | 2.5 |
| a rewrite that cleans every result, by `select` | 1.27, 1.31 | 1.49, 1.41 | 1.84, 1.84 | 1.56, 1.38 |
| only where visible, by `select` | 0.93, 0.92 | 0.95, 0.94 | 1.54, 1.46 | 1.14, 1.11 |
| **only where visible, by a branch** | 0.84, 0.87 | 0.96, 0.93 | 1.50, 1.48 | 1.04, 1.03 |
| no cleaning | 0.89, 0.89 | 0.96, 0.91 | 1.21, 1.15 | 1.00, 0.99 |

wasmtime's mode also binds a replay to one engine. The second row is kept: it is the fallback for a function that is
too costly to trace, and an oracle in tests.

## Why it needs a flow graph

Cleaning at each store would be simplest, but it is wrong: a NaN that was loaded must keep its payload, and `memcpy`
may move any bytes as floats. So a value may be cleaned only where it is sure to be a result of arithmetic. Deciding
that for each local is too coarse, because LLVM and Go both reuse a local for unrelated values. So admission follows each
assignment through the branches, and works back from each use that sees bits. A sum that a loop builds is cleaned once,
after the loop. Vectors add one case: a result in f32 lanes that is next read as f64 lanes is being seen as bits.

The graph stops at calls, so float arguments and results are cleaned. See "Code that does nothing but call" for the cost.

## Depth

A frame is charged for its locals and operands, not as one, so that the limit bounds bytes of real stack. Each function
keeps what is left in a local and hands it on before each call, so no exit needs code. Leaves are free.

I took that bound to be firm. It is not: an optimiser can keep common subexpressions alive across a call, and a kernel
written to do so overflowed wasmtime's 7.5 MiB inside the limit. Such a shard now runs again on wazero, whose stack grows.

## Code that does nothing but call

A program of tiny recursive calls misses our aim of 1.1 times plain wasmtime's time: it takes 1.46 on a Xeon, and 1.75 on an EPYC.
I had blamed the depth counter. To find out I wrote the benchmark's one function in each of these ways, and took the best of nine runs on the EPYC:

| Depth | Poll | NaNs cleaned | ÷ plain |
|---|---|---|---|
| **in a global** | **on entry** | **arguments and results** | **1.75** |
| | | arguments and results | 1.54 |
| in a global | | | 1.21 |
| in a parameter | | | 1.13 |
| | on entry | | 1.10 |
| in a global | only on the path that calls | arguments and results | 1.69 |
| in a parameter | only on the path that calls | each value once | 1.64 |
| in a global | on entry | results, as a summary of the callee would allow | 1.41 |
| in a global | on entry | | 1.27 |
| in a parameter | on entry | | 1.23 |
| in a parameter | merged with the depth's comparison | | 1.20 |
| in a parameter, only on the path that calls (which moves the limit) | the same | | 1.14 |

Cleaning by `select`, by vector instructions or by another branch gave 1.71 to 2.10. Three forms that move the cleaning out of line, behind a
backward branch, gave 1.48, 1.56 and 1.85, which says more about one processor than about the idea. Dropping the counter from functions that are on no
cycle, or checking once for a chain of them, cannot help here: this function calls itself.

So the cleaning costs most, and no design reaches 1.1 even with none. The best that keeps the limit exact needs a summary of every function and a changed
calling convention, for 1.2. As part of admission it would change the contract of every stored job file, so extending a job, `replay --pool` and
a client of another release would all stop matching. As part of loading it would put a large unproven step between the contract and its bits.
Compilers inline such calls in real models: a Go kernel that sorts, hashes and calls `math` takes 0.96. I changed nothing.

## How we know it is right

A generator writes modules in which loaded, constant and computed NaNs meet in locals, loops, block parameters, calls and
lanes. The rewritten module on each engine must equal the original in wasmtime's NaN mode. 8,000 agreed on amd64, and 420 on
arm64 under qemu. I planted five faults in the rewriter to test the test. It caught three at once. One showed that the
generator's loops were too small, and is caught now. One showed a line that did nothing, which is gone.
