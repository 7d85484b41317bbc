# Reading the sandbox against its engines

The sandbox had been tested against its engines, but never read against their sources. I read wazero 1.12's compiler and
instantiation, wasmtime 44's C API, tables and later fixes, and Go's `archive/zip`. Where a passage looked wrong I wrote a
kernel for it, and saw it fail before mending it. All the cures in the first table but the last are added as a module is loaded, so no contract changed.

## Faults

wazero's faults concern every build, since wasmtime hands it any shard that overflows the thread's stack.

| Fault | Where | Cure |
|---|---|---|
| A constant address from 2 GiB on, used again after a call, is extended by its sign. The access lands up to 2 GiB **below** the memory, unchecked. It needs a memory limit above 2 GiB. | wazero, amd64: `lowerAddendFromInstr` has its two cases swapped | A negative constant that is not used at once passes through `or 0` |
| A branch on `0 < (x & y)` goes the wrong way. On arm64 so do unsigned comparisons with the zero on the right. | wazero, both: `tryLowerBandToFlag` | The same, after the `and` |
| `i32.popcnt` of a signed narrow load counts 64 bits | wazero, arm64 | The same, after the load |
| `memory.init` from an active segment copies, and should trap | wazero: `applyData` | A `data.drop` before it |
| Each `ref.func` that runs takes 69 bytes of Go's heap until the shard ends, so a loop exhausts the host | wazero: `FunctionInstanceReference` | A constant global for each function |
| A run of bulk instructions, of calls to long leaves, or of returns into long functions ignores its time-out and a cancellation, for hours if it likes. On wazero it also stalls Go's collector. | ours: we polled only at loops and on entering callers | One list of checkpoints for both engines |
| Element segments could hold 64 million entries, which an engine builds for each run outside the memory limit. This one I only computed. | ours | Admission allows 1,048,576 in all |

Apart from the engines, `archive/zip` passes a disk's read error on like its own, so we called a sound export altered.

Polling on the return of every function of over 128 instructions cost a Go kernel of many calls 6% (93 to 99 ms). Weighing a
function by its calls, so that only those that can do much work poll, costs 0 to 2%.

## Why the generated modules had missed them

They are large, lean toward floats, and seldom hold a round integer, so they rarely form a pattern that a compiler fuses. A second generator
writes small expressions with repeated operands, round constants and loads of every width. It found the two faults of arm64
in about 30,000 expressions, but passed 240,000 on amd64, where the source shows one of the same. Stressing a few instructions in each
module, and ending in a branch more often, finds it twice in 400,000. It cannot find the first row, which only reading did.

With the cures, the engines agree on 3,200,000 expressions on amd64 and 800,000 on arm64 under qemu. The first generator now
also calls out with its registers full: 400 modules agreed on amd64, and 200 on arm64. Five faults from one reading suggest that wazero has more.

## What held, and wrong guesses

- wasmtime reports a table that it cannot grow as an error, not as -1, so a short host gives no answer.
- wazero falls back to an interpreter where it cannot map code. That overflows its stack in the self-test, so such a machine takes no work.
- No instruction reads past a load at the end of memory. 8,000 of any one in a chain compile and agree, on amd64.
- wasmtime's log after 44 mends aborts on vector identities, and I expected them here. The rules at fault came after 44.
- 44 does have rewrite rules that a fuzzer made take 30 s on one function, in a debug build. I could not build such a module. Compiling has no limit
  of time or memory in either engine, and a panic in either compiler ends the process.
- wasmtime 48 links with our declarations unchanged, and gives the same bits in our tests. I stayed on 44: I showed no fault in it that 48
  mends, and 48's new removal of dead stores needed three fixes in the two weeks before its release.
