# The flood kernel with vectors

## One source

Go has vectors for WebAssembly only in 1.27, behind an experiment, and users build with 1.26. The options were a vector solver beside a plain one, or one solver on a small package of vector types.
Package `vec` is aliases of `simd/archsimd` in the kernel, and structs of four numbers elsewhere. So the tests, the linter and the fuzzers run the real solver with any Go, with its indexes checked, and the only
plain solver is a 100-line oracle.

## The solver

CPU time of one Muncie flood in the sandbox, on a busy machine, where the old solver took 1,150 to 1,530 ms:

| Change, each on top of the last | ms |
|---|---|
| Vectors, with friction and wet faces found once in 8 steps | 325 to 480 |
| No calls: `IfElse`, `Masked` and a closure were not inlined | 187 to 310 |
| The stable scheme, 32 steps to a survey, and a square root for implicit friction (commit e5c5d19) | 320 to 435, under more load |
| One step of Newton's method instead of the root | 167 to 220 |

The design matters more than the vectors. A face needs a cube root, a cross flow, a wet test and the stable step, and all change slowly. Moving them to a survey leaves 24 operations for a face, and no branch.

Three things in the machine code were surprises:

- **A loop that can call or panic is slow.** Go lays such a loop's blocks out of order, and each round then passes the function's dispatch, even after admission has straightened it. A bounds check is enough.
  So the hot loops are small functions that do neither, and `vec.Plane` checks no index in the kernel.
- **The absolute value costs three instructions,** because its mask is rebuilt at each use. The old trick of `max(a, b) = (a + b + |a − b|)/2` lost to comparing loaded floats as integers.
- **Seeing a computed float's bits costs two,** for the canonical NaN. Selecting among loaded values first, and computing afterwards, avoids them.

## The years

| Change, each on top of the last | ms for 1,000 years, where the old kernel took 8.6 to 12 |
|---|---|
| Years sorted by flood, each building priced four years at a time | 5.1 to 7.1 |
| No calls in the loops | 3.9 to 5.0 |
| Loops that cannot panic, and a sparse table of depths (284 KB to 51) | 2.2 to 2.6 |

A third of a 1,000-year shard is now Go's start and the reset of its memory, which is why the default shard grew to 5,000.

A trial in C kept one call of Philox for each building and year, and took 1.6 ms. Go's vectors have no shuffle, so Philox's twenty wide multiplications would run two lanes at a time.
I did not build it. Philox now gives each year and each building its own words, and two multiplications mix them. A draw has 16 bits, which lets one rational function of a fourth root serve as the normal quantile, tails included.

A sampled curve may never fall, which needs every earlier point. Most points lie above all earlier ones for every draw, and the walk starts at the last such. Skipping must change no bit, or a
year's loss would depend on which years share its shard. A sum of increments failed that on paper, so each piece is read from its own two ends. A test prices years together and alone.

## Against release 0.2.0

CPU time on a 32-core EPYC with no other work, old and new by turns, three runs each. A shard's time is the difference between a long and a short `tidepool run`, on one core.

| What | 0.2.0 | Commit c757071 | Times as fast |
|---|---|---|---|
| One Muncie flood of 15,000 cfs, 12 hours | 1,617 to 1,746 ms | 226 to 249 ms | 6.5 to 7.7 |
| One flood of 24 hours on 1,000 × 1,000 cells (commit e99ac9f) | 35.9 to 42.9 s | 6.3 to 7.3 s | 5.7 to 6.3 |
| 1,000 years, in default shards | 10.4 to 11.9 ms | 1.75 to 2.06 ms | 5.8 to 6.0 |
| 1,000 years, as a shard of their own | 10.3 to 11.1 ms | 2.6 to 3.1 ms | 3.6 to 4.0 |
| The starting study, with its compiling | 153 to 184 s | 29 to 30 s | 5.2 to 6.1 |

## Building the kernel

The kernel is committed as `models/flood/kernel.wasm`, so building Tidepool needs neither Go 1.27 nor `GOEXPERIMENT=simd`. After changing its source, run `go generate ./models/flood`, which fetches that version of Go and changes every study's hashes. A test rebuilds the kernel and compares the bytes. The kernel has the step itself in assembly, and a test holds that and the Go source to the same bits.

## The losers' code

The old kernel is in commit 3b59861. Commit e5c5d19 has the square root, and the years' loops before they were made unable to panic. The tables' other stages, and the trial in C, were never committed.
