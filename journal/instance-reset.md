# A fresh state for each shard

Every shard must start from the same state. The starting design's trials took 0.11 ms for a new wasmtime instance, and
eight threads made only 7,400 a second. A stand-in fleet needs 25,000.

## Rivals

`internal/lab/sandboxbench/src/reset_rivals.c` runs each on wasmtime's C API, with no WASI. "Small" has one page.
"Growing" has 37 and grows four times, as an empty Go kernel does. Thousands of shards a second, as the range of six
runs on a 32-core virtual machine that other work kept over 80% busy, so the 32-thread columns are floors:

| Way | small, 1 thread | small, 32 | growing, 1 | growing, 32 |
|---|---|---|---|---|
| a new instance and a new mapping | 20 to 42 | 36 to 67 | 2.6 to 3.9 | 3.3 to 4.2 |
| wasmtime's pooling allocator | 50 to 83 | 60 to 82 | 1.8 to 3.7 | 3.9 to 10.4 |
| the same, keeping 8 MiB resident | 137 to 320 | 173 to 314 | 3.3 to 5.1 | 3.5 to 13.9 |
| **a new instance on memory that we wipe and lend** | 261 to 345 | 821 to 1,145 | 1.8 to 5.4 | 5.8 to 10.0 |
| one instance, with its memory wiped | 435 to 648 | 4,325 to 8,200 | impossible | impossible |

The cost was never the instance. It was mapping and unmapping its memory, under one lock for the whole process.
For a kernel that grows, every rival still takes that lock; the next section removes it.

Reusing an instance is the fastest, and I had expected to build it. But a memory cannot shrink, so a shard after one that
grew would not trap where it should, and the answer would depend on what ran before. Every global, table and dropped segment
would also need undoing, and one that we missed would be a wrong hash. A new instance on lent memory is fresh by
construction, and its few microseconds are less than the shard's host calls. wazero borrows the same memory, and a
failure to map it is an error that we can report, where wasmtime's pool reserves all its addresses at once.

## What was left

Measured through `Program.Run`, alternately:

| Problem | Cure | Before | After |
|---|---|---|---|
| On 32 threads an empty Go kernel spent 75% of its time queueing in `mprotect` | Linux's guard regions, which take no lock on the whole address space | 2,600 to 3,500 shards/s | 10,200 to 11,800 |
| The channel that bounded live instances | An atomic count (since replaced by the next row) | 350,000 shards/s | 680,000 |
| With more callers than slots, each freed slot waited for a sleeping goroutine, and the queue never drained | Any caller takes a free slot; a waiter is handed one only after it has been first for 200 µs | 2,000 callers: 41,000 to 55,000 shards/s | 337,000 to 615,000 |
| Go's linker makes 28,000 data segments, placed one by one | Admission joins them | 1.5 ms a shard | 1.1 to 1.4 ms |

My first joining did nothing, because it assumed that the segments were in order. Without guard regions (before Linux
6.13, and on other systems) a kernel that grows its memory stays near 3,500 shards a second for one process, which
matters only for shards under 10 ms on 32 cores. Emulators accept advice that they ignore, so the probe for guard
regions checks that a page really comes back zero.

## Short shards on many cores

Near-empty shards gained little from 32 cores. I had blamed Go's collector, since `GOGC=2000` doubled the rate of shards of 682 sums.
That was half of it. A profile of near-empty shards put over half their time in wasmtime's reference counts: every instance takes and drops dozens,
on its engine, its module and its imports, and all cores queued for the same cache lines.

`tidepool run`, one run each, on a 32-core machine (AMD EPYC) of which other work left about 18 cores. Seconds of wall and processor time:

| Way | 4,000,000 near-empty shards | 2,000,000 of 682 sums |
|---|---|---|
| before | 2.12, 34.8 | 2.21, 25.8 |
| a shard's files and variables are used again | 1.91, 33.3 | 1.11, 19.5 |
| **and each slot has its own engine and copy of the code** | **0.80, 13.7** | **0.76, 13.0** |
| the same on one core | 11.5, 11.5 | 11.1, 11.1 |

Copies cost about 1 ms and 100 KiB a core for a kernel in C. Only those that compile to 2 MiB or less are copied. An empty Go kernel is larger, and takes
0.3 ms to start, which hides the counters.

A kernel that grows its memory, as `malloc` does, gains nothing: it stays near 270,000 shards a second, 6 times its rate on one core.
Fencing the pages again must interrupt every other core, to clear its cache of addresses. Bounds checks in code would need no fences, but slow
every long shard, or need a second compilation. I left it, since it shows only in shards of under 0.1 ms.

## Short shards in Go

A faster model made the point matter: a shard of 1,000 flood years fell to about 3 ms, and a third of that was Linux. I had blamed the one fence at the end of
a shard. A profile put the fence at 5%, and 12% in page faults that interrupt other cores. Go reads a fresh page before it writes it, which maps
the shared page of zeros, and replacing that must clear every core's cache of addresses.

Seconds for 1,200 such shards on each core, with start-up, as medians of three on a quiet machine of 32 threads:

| Way | 1 core | 8 | 32 |
|---|---|---|---|
| before, with its compiling | 4.9 | 7.6 | 11.6 |
| keep the pages, wipe them, and take only their protection away | 4.5 | 5.1 | 12.9 |
| **fence, and give back at once the pages that earlier shards touched** | 4.3 | 5.4 | 7.8 |

Protection takes the lock on the whole address space, as it did before. Giving back all the grown pages at once doubled the time of an empty Go kernel,
which grows by megabytes and touches little. So one shard in 64 goes without, and `mincore` then says what it touched.

Three more ways, for 6,000 empty Go shards on each core, before that cure:

| Way | 1 core | 8 | 32 |
|---|---|---|---|
| fences | 2.6 | 3.7 | 6.2 |
| a process for each core | 2.7 | 3.3 | 7.0 |
| bounds checks in code, and no fences | 2.3 | 2.7 | 4.5 |
| neither, which is wrong, and shows the floor | 2.2 | 2.3 | 4.0 |

I had expected processes to win, since they share no addresses. Checks in code did win, but added a tenth or more to the kernel's own time. To use them only for the
shortest shards would take a second compilation and a rule to choose, so I left them. Each of these losers was a patch of two or three lines, and none was committed. Commit b18ca23 is the last before the cure.
