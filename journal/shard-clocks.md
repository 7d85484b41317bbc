# A clock for each shard

Up to contract 4, every shard's clock started at 0. A C model that calls `srand(time(0))` then drew the same numbers in all shards, and the pool sealed one sample as if it were many. Only a warning said so.

Under contract 5, the job's seed shuffles all 2³⁰ possible shards over the years 2001 to 2035. A hash of the shard would be simpler, but about 900 pairs of 2 million shards would then share a 31-bit second. Whole seconds were the first design. They leave `tv_usec` the same everywhere, and only 23 useful bits in a count of nanoseconds that is cut to 32. So the places are 1.001001001 s apart. All four clocks move, since C++ programs also seed from the steady one.

## Which jobs get it

A job file should keep its hashes from release to release, and the default should be right.

| Option | Why not |
|---|---|
| Every new job | Every job file gets new hashes, and needs new agents, though few kernels read the clock. |
| Only with a key | The default stays wrong. |
| Only kernels that the kit built | Plain C stays wrong. |
| Refuse a kernel that reads the clock | Many only time themselves. |
| Every kernel that imports the clock | Go's runtime imports it in every program, so all kernels in Go would get new hashes, and flood studies with them. |
| **Every kernel that imports the clock, unless it is in Go** | Chosen. |

The cost is new hashes for kernels that only time themselves, and for Python. `shard_clocks = false` gives the old ones back.

A kernel in Go that calls `time.Now` [must say which it wants](bugs/go-kernel-shares-its-clock.md). Go has seeded its own generator from random bytes since 1.20, and those differ by shard.

The pool does not choose the version, since an older caller could not read the contract that it got.
