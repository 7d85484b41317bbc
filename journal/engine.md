# The engines, and how a kernel is stopped

All figures are from one 32-core virtual machine (amd64) that other work shared, with the ways timed in turn.
Differences under 10% are noise. docs/performance.md has the current ones.

## Two engines

wasmtime runs kernels. wazero is the engine of builds without cgo, and a second opinion. Time against plain
wasmtime, as medians of seven from `tidelab bench sandbox`:

| Workload | native C | ours on wasmtime | ours on wazero |
|---|---|---|---|
| solver, in C | 0.56 | 0.94 | 1.71 |
| Monte Carlo loop, in C | 0.55 | 0.91 | 0.66 |
| nothing but calls, in C | 0.88 | 1.64 | 3.27 |
| the flood solver, in Go | | 0.34 | 1.27 |

wazero won the loop, which I had not expected. It loses on everything that touches memory, where it checks bounds in code.

## wasmtime's C API, and not its Go API

wasmtime-go takes a process-wide lock in every host call, and cannot lend wasmtime a memory, which instance-reset.md
shows to be the main gain. So we link its library and call C from one short file of our own. cgo cannot see another
module's headers, so we declare what we call, and a test compiles our declarations after the real ones.

## Stopping a kernel

The starting design used wasmtime's epochs, and I expected them to be nearly free. They were the largest cost in the
sandbox. An epoch check is a call that may return, so the compiler keeps a loop's floats on the stack. Best of 25
against plain wasmtime, with the NaN and depth rewrites on:

| Way | Go solver | calls |
|---|---|---|
| epochs (up to commit cce3c72) | 1.24 | 2.58 |
| no way to stop | 0.93 to 1.06 | 1.42 to 1.47 |
| **an atomic load of a word in a second memory, then a trap** | 1.03 to 1.14 | 1.46 to 1.54 |

The poll is added as the module is loaded, so it is no part of the contract. I did not try a plain global, since a
compiler may drop a repeated load of one, and the C API gives no safe way to set it during a run. Nor did I try
revoking the memory: a fault inside `memory.copy` would be in the host's code.

wazero's machine code cannot be preempted, so it stalls Go's collector. Its own cure cost 2.7 times on the solver in
the starting design's trials. Ours counts loops and calls down from 65,536, and then enters Go by `memory.grow 0`.

Both poll at the same places. reading-the-engines.md says why loops and calls were not enough.

## Time-outs

A thread's own clock would need a system call in every shard, and different code on three systems. Instead one
goroutine wakes every 10 ms while anything runs, and shares the process's processor time among the running shards,
never more than the time that passed. Sleep, SIGSTOP and throttling use none, so they need no detecting.

## wazero gave wrong answers

Of the first 1,000 generated modules, 6 gave other bits on wazero 1.12 on amd64. The first 40 had all passed. Shrinking
them left a `select` of floats or vectors in each. wazero declares its conditional move as only writing its
destination, so the register allocator may pick a register that never got the other operand. In five cases the wrong
value was leftover text from the host's registers. Such a `select` now becomes an `if` on that engine, and 8,000 more
modules agreed.

The starting design's trials found a wrong integer remainder on arm64. We move remainders into functions there, as
they advised. I could not make the fault appear again with that turned off, in 300 generated modules or real kernels,
so that cure has no test that fails without it. reading-the-engines.md has five more faults.

## wasmtime 48, and two rewrites at load time

Release 44, which commit 3b59861 uses, was out of support, and 48 is a long-term release. Every frozen vector kept its hash. Cranelift still had two slow spots on amd64. Its conversion of an
unsigned 64-bit integer waits for whatever its register held, and it compiles a `select` of floats to a branch. The first now tests the top bit and converts
as signed, and the second selects the floats' bits as integers. Both happen as a kernel is loaded, so no admitted kernel changes. Median milliseconds, on a quiet machine:

| Workload | native | 44 | 48 with the rewrites |
|---|---|---|---|
| solver, in C | 167 | 245 | 179 |
| Monte Carlo loop, in C | 61 | 174 | 59 |

On a busy machine, 48 without them took 219 and 167 ms, and with them 133 and 46.

Go 1.27's vectors needed nothing. A flood takes 0.9 times plain wasmtime's time, and 0.55 times that of its NaN mode. wazero takes 2.8 times as long as we do on wasmtime.

Each memory now has 2 GiB before it that always faults, which is as far as a wrongly extended sign can reach. On wazero it also has all 8 GiB
that an address and an offset can name. They cost only addresses.
