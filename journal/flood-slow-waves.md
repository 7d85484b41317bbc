# Slower waves, and fewer steps

## The problem

On the terrain's own cells the solver was 10 to 20% slower than release 0.3.0 at Muncie, and 1.4 to 1.5 times as fast on large grids.

## The roofline

I read the machine code that the sandbox runs. A block of four cells took about 175 instructions a step, of which 61 were vector arithmetic, and 10 of those made NaNs canonical. Most of the rest computed addresses, which Go does
in 64 bits and then cuts to 32, or spilled vectors. A core that dispatches eight instructions in a cycle needs 22 cycles for that, and its four vector pipes need 15. So no tuning of the step could gain a half.
The number of steps was the larger lever.

## What a steady flood does not need

The step is set by a wave in the deepest water: 8 m/s in a channel of 7 m, whose current is 2 m/s. But a steady flood's equations hold no inertia. So a face may be given more, which slows its waves, and no settled level moves.
The step already multiplied each fall by g·dt/dx. That number is now the face's own.

Two things limit it.

- **Roll waves.** In this scheme a current is unstable unless waves outrun it by 1.054 times. With 0.7, Muncie and `bigriver` both blew up. So the fastest current now sets the step. At Muncie that is 5 m/s in one narrows, which is why Muncie gains least.
- **Floods that are still filling** do depend on inertia, a little. On 3,000² cells after 6 hours, with no water yet at the outlet, half of the depths moved by under 0.7 mm, and 99% by under 5.3 mm. Muncie's moved by 0.2 mm at the 99th percentile.
  The first two hours keep the true inertia, for a few percent of the gain. Tides, storms and hydrographs always do.

| Steps | 36 floods at Muncie | 1,000², 24 hours |
|---|---|---|
| True inertia | 750,455 | 35,867 |
| Waves of at least 1.5 times the speed across the face | 638,554 | 23,540 |
| At least 1.1 times that | 585,406 | 19,330 |
| **At least 1.1 times the whole velocity, with the exact bound on the step** | **596,608** | **24,521** |

The third row is faster, and I did not take it: a diagonal current then outruns its waves. That grows slowly in a mild valley, so no test showed it, but a long, steep one would.

A sub-grid used to narrow a face, and raise its speed to match, where its waves were too fast. It now gives the face inertia in the same way, and speeds are always the true ones.
That also calmed its torrents: 6 to 8 of 100 made-up valleys broke into waves, and now one does, under rain.

## Each change by itself

CPU-seconds on four cores of a machine at a load of 80 to 100, three runs each. Every row but the first takes one thing out of commit 7f13b34.

| | 3,000², 6 hours | Rain on 1,000², 3 hours | Muncie, as a share of 0.3.0's time (median of 31) |
|---|---|---|---|
| Everything | 23.9, 21.5, 27.4 | 11.4, 12.5, 12.3 | 0.91 |
| Without slower waves | 33.9, 37.5, 37.8 | not steady | 1.01 |
| Without bands | 58.8, 53.8, 60.4 | 22.1, 22.6, 21.5 | fits the cache |
| With all the water surveyed while a front runs | 47.0, 54.7, 65.5 | no front runs | 0.92 |
| The solver before this entry | 31.0, 31.0 (earlier, beside 21.6, 21.9) | 13.4 (earlier, beside 12.3) | 1.20 |

So on large grids bands gain 1.8 to 2.4 times, surveys at the front 2.3 times, and slower waves 1.5 times. The smaller changes were near the noise:

- Storing one face before loading the next removed 14 spills from the step. A loop for each axis was slower.
- Looking for changes after a pass's first step, when the band is in the cache, and a smaller plane of ground, took two loops of the survey from 2.0 s to 1.1 s under rain.
- Whole surveys once in 128 steps, and not 64, gained 2 to 8% at Muncie. Surveying after a change of 5%, and not 3%, gained 2 to 8%; I took 4%.
- A third list, of the blocks whose water can move, gained nothing. Nor did bands half the size.

## Against release 0.3.0

Commit 3b469d8, on a quiet 32-core EPYC, by turns. Each figure is a whole command's, with its compiling.

| | 0.3.0 | Now | Times as fast |
|---|---|---|---|
| 36 floods at Muncie, CPU-seconds | 9.3, 9.4, 9.5 | 8.8, 8.6, 8.2 | 1.06 to 1.15 |
| Rain on 1,000² | 17.3, 18.3, 16.7 | 11.1, 11.3, 10.9 | 1.53 to 1.62 |
| 3,000² | 46.2, 47.3, 44.5 | 21.8, 21.1, 19.9 | 2.1 to 2.2 |
| The `bigriver` study, with its pilots | 462, 381, 354 | 107, 109, 99 | 3.5 to 4.3 |
| Its wait on a new pool of 32 agents, in seconds | 51, 48, 50 | 35, 36, 30 | 1.3 to 1.6 |

A new pool runs each shard about three times, so the last row has `sizes = 4`, to leave about as many slots as there are runs. That favours 0.3.0, since the pilots cost the same however few floods follow.
On 2,000² cells the study took 223 CPU-seconds, and 1,559 with `subgrid = 1`, once each on a busy machine. I did not measure its wait on a pool. On 10,000² cells it took 418, with N = 36.

## A fault that more seeds found

The test of storms ran 24 seeds. With 120, three peaked 5, 16 and 55 m too high, before any change of mine. Each had an inflow that starts late, on dry cells of a few metres. While the grid was dry, the pace had
relaxed to one survey in eight steps, so the inflow built a tower with a step meant for no water. An inflow that wets a dry cell now restarts the pace.

I first blamed a fourth seed, 0.28 m too high, on the exact bound, since a wider margin cured it. That was luck: it was the same fault, one pass later, and surveying at every step without a new step was not enough.

## The losers' code

Commit 7586734 has the solver before these changes. The other rules were edits of one line, and were never committed.
