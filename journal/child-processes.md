# Compiling and running in child processes

## The problem

Valid kernels could hurt every machine that they reached. One of 371 KB, with 10,000 locals live across 10,000 branches, took 3.1 GiB to
compile on each agent. One of 18 MB held an agent for 408 s after its job was cancelled. One of 63 MB took the leader to 4.1 GiB to admit.
And one flaw in an engine would have given a kernel the volunteer's files and the agent's key.

Neither engine's compiler can be cancelled or given a limit. Rust aborts the process when an allocation fails.

## Can a rule on the kernel bound the cost?

Processor seconds and peak MiB on two threads of a busy machine, with the admission before it:

| Kernel | Bytes | Most locals × branches | wasmtime | wazero |
|---|---|---|---|---|
| The flood model | 2.5 MB | 10,000 | 2.0 s, 102 | 1.8 s, 81 |
| Go's `vet` | 14 MB | 35,000 | 13 s, 371 | 11 s, 264 |
| Go's compiler | 49 MB | 76,000 | 43 s, 1,234 | over 45 s |
| 2,000 live locals | 72 KB | 4,000,000 | 1.0 s, 173 | 10 s, 732 |
| 5,000 nested loops | 35 KB | 10,000 | 0.2 s, 53 | 6.4 s, 117 |
| A million square roots in a row | 1 MB | 4 | 8.6 s, 1,522 | 1.2 s, 389 |
| 50,000 products in a row | 1 MB | 200,000 | 23 s, 555 | over 45 s |

No. Each engine has its own bad shapes, and a rule tight enough for the square roots would refuse Go's compiler, whose largest function has 692 KB.
So the rules of `AdmitNew` are generous, and only give an analyst a quick answer. The bound is a process that can be killed.

I did not make the leader compile each kernel on trial. It would be exact for one engine, but would add seconds to every first submission,
and would run analysts' code through Cranelift on the machines that hold the pool's keys.

## How the limits are kept

The parent reads the child's resident memory and processor time every 10 ms. `RLIMIT_DATA` would be harder, but it counts addresses and not memory,
macOS does not apply it to mappings, and Windows would need a third way. Processor time, unlike the clock's, is fair to a laptop that sleeps.

One compile at a time would put every job behind a hostile one, and several at 1 GiB each would not fit a laptop. Hence two lanes: two small tasks,
and one large. A large honest kernel can still wait five minutes behind each hostile one.

My first test on a real pool failed, though the compiler was bounded and the agent had freed its slot: another analyst's job waited for over 40 s.
The dispatcher still counted the waiting leases, and sent no others. It now leaves out the leases that an agent reports as loading.

## Running in a child

| Way | For | Against |
|---|---|---|
| In the agent | 4 to 6 µs for an empty shard | An engine's flaw is the volunteer's loss |
| A process for each slot | The simplest protocol; exact blame | A copy of the code in each: 10 MB for the flood model, times the cores. Short shards scaled no better (instance-reset.md). |
| **A process for each job** | One copy. A kernel that escapes finds only its own job. | A crash ends the job's other shards, so each runs again in a process of its own. |

Measured with `go test ./sandbox -run none -bench Isolation`:

| A shard that | In the agent | In a child |
|---|---|---|
| does nothing (quiet machine) | 5 µs | 260 µs |
| the same, in batches (busy) | 3.9 µs | 7.2 µs |
| reads 2 MB in pieces of 1,000 bytes, and writes 2 MB (quiet) | 1.9 ms | 11 ms |
| the same with 64 MB (quiet) | 150 ms | 290 ms |

I had guessed 30 µs for the round trip. It is eight times that, most likely because each of its hops wakes an idle virtual core. That is nothing for a shard of seconds,
but would have made a job of near-empty shards fifty times slower, so the child runs short shards ahead, about 4 ms of them at a time.
Bytes cost 1 to 2.5 ms a MB: 2 to 4% for a shard that reads 1 GB in a minute. Shared memory would remove that, at the price of code for each system.

So agents use a child. Stand-in fleets do not, since one process holds thousands of them. `run` and `replay` did not at first,
but [now do](bugs/replay-runs-kernels-unconfined.md).

## Rights

On Linux a seccomp filter allows about thirty system calls, none of which names a file, a socket or another process. It needs no privilege and no
namespaces, which many distributions turn off. The filter is forty lines, so it is written out, and refuses with ENOSYS: the C library then
falls back from `clone3`, whose flags a filter cannot read, to `clone`.

On macOS the child is only a separate process, with no key in its memory. So it was on Windows at first, which is nine tenths of a real fleet. It now gives up what a running process can: its privileges,
its level of integrity, and by a job, the right to start another. An AppContainer or a restricted token would also stop it reading files and using the network. But both must be set before the program is loaded, both can keep it from loading,
and Wine enforces neither, so I could not have seen it fail. For the same reason the level is "low", at which ordinary programs run, and not "untrusted".

## The losers' code

Commit 3b59861 runs kernels in the agent, and 7960279 asks the child for one shard at a time. A process for each slot and a trial compilation on the leader were never committed.

## The bounds as built

Admitting and compiling happen in child processes too, which are killed at their limits. These are confined in the same way, unless the engine is wazero.
A node runs two small ones and one large one at a time, so together they hold at most 1.35 GiB on an agent, and 1 GiB on the leader.
Memory is read every 10 ms, so a child can pass its limit by some tens of MiB before it dies.

The 2 GiB before a kernel's memory always fault. So do the addresses after it, to 4 GiB on wasmtime and 8 GiB on wazero.
