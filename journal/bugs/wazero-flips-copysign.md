# wazero computed wrong bits for ordinary code

**Found by** the tester `replay`, a model, on 0.4.0 (1), with a fuzzer of its own. Releases 0.2.0 and 0.3.0 have it too.

**How it showed.** `math.Copysign(1.5, 2.5)` in a loop gave −1.5. A pool of builds without cgo sealed −150 for 150, `replay --engine wazero` refused sound exports,
and in a mixed pool the honest wazero machines were caught. Seven instructions were seen to go wrong. One read what the host had left in a register.

**Cause.** wazero 1.12's register allocator stores a value once, after its last definition, and may take its register at any later step. Its back ends make many
instructions of several steps, which change a temporary value in place. If that value loses its register between two of them, it comes back stale.

**Fix.** The weakness lies in an instruction's steps, and pressure only decides whether it shows. So it can be found without running anything.
`sandbox/testdata/spillcheck` reads wazero's steps just before allocation, and reports every gap in which a changed value, or one in a named register, could be lost, and every load that a jump could skip.
It was given every instruction, with each lane and each form of operand. It found all that had been seen to fail, the two older faults that had cures of their own (`select` on amd64 and remainders on arm64),
and about 70 more. At load each of those becomes a call to a function that holds it alone (`rewrite/fragile.go`). There the allocator takes no register from anything, which the check confirms.
`i64x2.abs` failed even that, and is spelt out in other instructions. The check then finds nothing in the module of every instruction, in the flood kernel, in both frozen flood methods, or in 4,800 fuzzed functions, for amd64 and arm64.

The same rewrite serves `--engine wazero`, builds without cgo, the spare for deep stacks and the frozen flood methods. No contract changes.
The engine's version is now `wazero-1.12b`, and a leader turns away agents that report `wazero-1.12` as too old.

**What it does not cover.** The check is of this fault, and is no proof of the whole compiler. An agent of 0.3.0 or 0.4.0 with cgo still uses its faulty wazero as the spare, for a shard that overflows wasmtime's stack,
and its hello cannot say so. A minimum version for agents ends that.

**What lost.** Running everything on wazero's interpreter is tens of times slower, so shards would pass their time-outs, and a frozen study would verify for hours. A patched wazero would mean committing its code.

**Cost.** On wazero, the three workloads of `tidelab bench sandbox` took 1.02, 1.54 and 1.01 times as long, on a busy machine. A small flood job took 1.5 times as long, with the same hash. wasmtime is unchanged. Released agents for macOS must be upgraded before they work again.

**Tests.** `TestWazeroCanLoseNoValue` runs the check, so a new wazero cannot add such an instruction unseen. `TestBitsInCrowdedLoops` runs each instruction under pressure against the interpreter, and failed on both `copysign`s before.
Its first form, with the loop's test at the bottom, found nothing. `TestAgentsWithTheFaultyEngineAreTurnedAway` covers the leader.
The tester's fuzzer, which had found 15 differences in 1,080,000 functions, found none in 2,040,000 with new seeds, and none in 120,000 on the interpreter. Nor did 400 seeds of the crowded loops. The tests of bits pass on arm64 under qemu.
