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

The graph stops at calls, so float arguments and results are cleaned. That and the depth counter are why a program of
nothing but tiny recursive calls takes 1.5 times plain wasmtime's time, and misses our aim of 1.1. A summary for each
function would win back about half. I left it, because compilers inline such calls in real models.

## Depth

A frame is charged for its locals and operands, not as one, so that the limit bounds bytes of real stack. Each function
keeps what is left in a local and hands it on before each call, so no exit needs code. Leaves are free.

I took that bound to be firm. It is not: an optimiser can keep common subexpressions alive across a call, and a kernel
written to do so overflowed wasmtime's 7.5 MiB inside the limit. Such a shard now runs again on wazero, whose stack grows.

## How we know it is right

A generator writes modules in which loaded, constant and computed NaNs meet in locals, loops, block parameters, calls and
lanes. The rewritten module on each engine must equal the original in wasmtime's NaN mode. 8,000 agreed on amd64, and 420 on
arm64 under qemu. I planted five faults in the rewriter to test the test. It caught three at once. One showed that the
generator's loops were too small, and is caught now. One showed a line that did nothing, which is gone.
