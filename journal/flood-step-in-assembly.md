# The step in assembly

All times are from a machine at a load of 35 or far more on its 32 threads, where one run can be a third off. So kernels ran by turns in one process, and a figure is the median of 5 to 21 turns unless it says otherwise.

## Why Muncie had become slower

[An earlier entry](flood-shared-work.md#the-step) had Muncie at 1.4 times release 0.5.0, and could explain under half of that. By turns, its floods took 1.10, 1.11 and 1.23 times as long, in three trials.
I then took out the [damping of ripples](flood-ripples.md) and its stricter bound on the step, and a multiplication by 1. That gave 0.5.0's very bits, in 0.99 of its time. With the bound left in, it took 1.12. So the bound is the cause, and I take the rest for the machine's noise.

Commit dcfd45c8 applies the stricter bound only to the blocks that are being damped. It passes the test of estuaries, but must hold its step for a while, since changing the step pumps ripples. That took back what it gained, and commit 1bacd390 removes it.

| Steps, with that bound | Muncie | The large town | The small town | `bigriver` |
|---|---|---|---|---|
| Change | −3 to −8% | −1% | +6 to +13% | +4 to +7% |

## Where a step's time goes

| Share of the kernel's time, before this entry | Muncie | `bigriver` | The large town | The small town |
|---|---|---|---|---|
| Faces | 59% | 49% | 55% | 39% |
| Water | 22% | 15% | 16% | 15% |
| Surveys | 12% | 22% | 14% | 16% |

The small town also spends about 15% on its links and edges, which have no vectors.

A block of four cells took about 11 ns for a step at Muncie, and 16 on the large town, whose wet blocks pass the megabyte of a core's cache. Of their cells, 74 to 93% are wet. That is 3.5 to 4.5 ns for a wet cell.

**The roofline.** WebAssembly has four lanes. A face takes 24 vector operations, of which four make NaNs canonical, and a block's water takes nine. Four pipes need 14 cycles for those 57, or about 1 ns for a cell if all lanes are wet.
A core's other thread takes up to half of those pipes. So the 0.75 ns of the bare step in AVX2 is out of reach, and at most a factor of two was left.

The machine code had about 135 instructions for a block's faces, and 50 for its water. Go computes each address of a vector apart, even at a constant offset, and each round of a loop passes the function's dispatch.

| Each against the step in Go, at Muncie | Share of the time |
|---|---|
| In Go: a branch around the width | 1.01 |
| In Go: no width at all | 0.97 |
| The same, with no store of the depth before and no damping | 1.01 |
| In assembly, likewise: 88 instructions for the faces, and 28 for the water | 0.85, 0.87 |
| The same, finishing one block while it begins the next | 0.83, 0.81, 0.79 |
| **That, with the depth before and the damping, and so the same bits** | **0.81** |

The large town's years take 0.82 of their time, and the small town's 0.90. Commit f00c5a27 has the change, and `step.go` still has the loops in Go, which every other build runs. The trials in Go were never committed.

I expected the time to fall with the instructions, by two fifths. Huge pages for the sandbox's memory gained nothing. Skipping dry outlets and some divisions took 6% off `bigriver` on 490² cells, and nothing measurable off the small town.

## Whole studies

These are CPU-seconds of `flood run --local` in fast mode, with each pair side by side. They include every other change since 0.5.0.

| | 0.5.0 | Commit 75fbde05 |
|---|---|---|
| Muncie | 45, 42, 37 | 49, 38, 34 |
| `bigriver` on 490² cells, of which pricing the years is about 19 | 78, 84 | 64, 70 |
| On 1,000² cells | 299, 341 | 300, 321 |

In the first pair, a compiler shared the newer program's core. By turns, four of the largest valley's floods take 0.88 of 0.5.0's time.

**Fast mode misses its aim of half the time.** What is left either changes the answer, or gains too little.

| Way | Gain | Why not |
|---|---|---|
| No second round of floods on a smooth valley | 48 of 88 floods | The average loss came out 0.25% low, which is 130 standard errors. |
| Leaving out the blocks that have stopped changing | 15 to 20% of the valley's steps move by under 0.1 mm an hour, and 25 to 31% by under 0.5 | It stops a rise early, and never late. |
| Starting a flood between its neighbours' water | not measured | A pond that starts too full stays so. |

## Beside SFINCS

One flood of 24 hours that peaks at 1,500 m³/s, on `bigriver`'s 1,000² cells of 30 m, with a roughness of 0.04 and no sub-grid. Ours ran in the sandbox, as a whole `flood solve`.
SFINCS 2.5.1 beta was built natively by gfortran with `-O3 -march=native`. It had one thread, our Courant number, no advection, and only the 93,349 cells within 1.4 km of the river.

| | CPU-seconds |
|---|---|
| SFINCS | 133, 121, 114; and 124 with `-ffast-math` |
| Ours | 14.3, 12.8, 14.2 |

So ours is about nine times as fast. Intel's compiler, which its makers use, was not tried. Between 2 and 15 km its peaks lie 12 cm above ours, with a scatter of 1.7 cm, and it floods 5% more land. Neither was fitted, and I did not look for the cause.

## What a native twin would gain

None is built. The same source was compiled for the host, with Go's own vectors, and ran shards by turns with the sandbox. Each figure is one trial of 3 to 8 shards, and neither build checks an index.

| Times as fast as the sandbox | Muncie | `bigriver`, 490² | The small town | The large town |
|---|---|---|---|---|
| Four lanes | 0.87, 0.94 | 1.09, 1.15 | 1.16, 1.36 | 0.94, 1.19 |
| The step in AVX2, on pairs of blocks | 1.28, 1.34 | 1.52, 1.68 | 1.58, 1.69 | 1.57, 1.50 |

It was 1.8 before the step was in assembly. Every block must keep a vote from the sandbox, so a study that is sealed on two votes would gain 1.12 to 1.26 times, and less with checked indexes. That is about the fifth that would justify it.
Only 16 of the 24 shards had the same bits. An earlier trial traced that to the host's `Exp`, `Log` and `Hypot`, so a twin needs our own.
