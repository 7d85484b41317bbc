# Solving fewer cells

Since changed: [a study no longer chooses its cells](bugs/scenario-on-large-cells.md). The made-up towns are in commit 9783640.

## The problem

A flood's cost goes with the cube of the cells along a side. On large grids the solver also waited for memory, and surveyed all the water whenever any front was running.

## Bands, and surveys at the front

A pass takes eight steps, each a band of rows behind the last. Between whole surveys, which now come once in 64 steps, only blocks whose depths have changed are surveyed, inside the pass.
CPU-seconds on a quiet 32-core EPYC, old and new by turns, with the weirs' cost included:

| With `subgrid = 1` | 0.3.0 | Commit a985169 |
|---|---|---|
| 32 floods at Muncie | 8.2, 9.0, 10.7 | 9.8, 10.3, 10.1 |
| 1,000², 24 hours | 8.2, 8.7, 9.0 | 8.4, 8.3, 8.3 |
| 3,000², 6 hours | 41.4, 40.9, 41.5 | 27.0, 27.8, 25.8 |
| Rain on 1,000², 3 hours | 15.3, 16.2, 17.5 | 11.3, 11.9, 11.4 |

Muncie fits the cache, so it only pays: for a face's width, the shaking, and the search for changes. [A later entry](flood-slow-waves.md#each-change-by-itself) times bands and front surveys apart. By count, under rain, the surveyed blocks fell from 113 to 42 million, against 429 million stepped.

- A struct for each block's faces doubled the time. Go checks a computed pointer for nil, and a loop that can panic is slow. They are planes.
- Eight steps without a look at the waves let a storm run at 2.3 times the stable step, and peak 1.1 m too high. A pass now shortens while the fastest wave is growing.
- The step's loop has about 115 instructions for four cells, 58 of them arithmetic and 8 of those for canonical NaNs. I see a tenth left in it. At N = 2, before dry faces were skipped, finding sections and depths took as long as the step.

## The sub-grid

| Choice | Why |
|---|---|
| Tables are made once, on the host | In the kernel they would cost about as much as the flood, and a county's terrain would not fit a shard. |
| A grid, and not a graph of pools | WebAssembly has no gather, and N = 1 must share the step. |
| A cell gives what lies behind a crest to its neighbour | The face then runs along the crest. A notch of one cell passed within 2% of N = 1 in eight dikes of nine, and 25% less in one. |
| A face is only the fine faces between two cells, in up to four strips | Sections through the cells' middles would run into the banks of a diagonal channel. |
| A survey turns the strips into one sill, width and drag | The step gains one multiplication. |

An opening with no sill is not a crest, and may lie inside a cell. It passed 0.79 to 1.76 times as much as at N = 1. In 6 to 8 of 100 made-up valleys, all torrents, the flood broke into waves of up to 0.6 m, until [faces were given inertia](flood-slow-waves.md).

## No fixed rule is close enough

A millimetre of level is 0.35% of `bigriver`'s 5-year loss. The table has the bias in that flood's level, in millimetres.

| The speed along a face is the mean of | N = 2 | 3 | 4 | 6 |
|---|---|---|---|---|
| all four faces around it | −3 | −25 | −38 | −44 |
| those, by their flows | +29 | +36 | +46 | +68 |
| those, by their areas | +16 | +9 | +4 | +6 |

At Muncie the first row gave +31, −39, −19 and −58. But the error is nearly one number for a site, and the pilot floods are there anyway. So a study fits the blend of the first two rows, and a change in roughness.
`bigriver`'s average loss is then off by −0.2, −0.8, −0.7 and −2.0%.

## How close is close enough

The choice may not look at buildings. A shift in the chance of each depth shifts any building's average loss by the same share, so that is the error. Twenty made-up towns with levees and roads set the limit.
The three with an error of up to 1.5% had the average loss within 1%. Between 1.6 and 2%, one town's was 2.4% off and another's 100-year loss 4.4%.
So the limit is 1.5% where floods meet a crest. Elsewhere it is 2%, which rests on that reasoning and on `bigriver` alone, and which I chose after seeing it.

Of ten more towns (seeds 101 to 110 of package `madeup`, 240 columns), eight kept N = 1. Two took N = 2, with average losses 0.1 and 0.5% off, and 100-year losses 0.9 and 0.5%.
So the default is safe there, and seldom fast. A pilot at each levee's crest would let it be bolder.

| Whole study, with its pilots | 0.3.0, CPU-seconds | Now | N | Average loss against N = 1 |
|---|---|---|---|---|
| `bigriver`, with the limit at 1.5% | 411, 366, 407 | 193, 207, 187 | 2 | −0.2% |
| `bigriver`, with the limit at 2% | | 100 (one run, busy) | 3 | −0.8% |
| The same on 2,000² cells | stopped after 4,000, three times | 310, 310, 283 | 6 | −0.6% |
| The same on 10,000² cells | refused | 346 (one run, busy) | 36 | not known; compared with N = 6 |

The waits on 32 cores were 27 to 31 s against 22 to 26, and over 250 s against 62 to 68. The largest needed 1 GiB for a pilot's shard, 256 MiB for the others, and 4.6 GiB on the host. In full mode, with 100 years, it took 414 CPU-seconds within the same limits.

## Roads passed too much

A map of the towns' errors showed one pattern: too low above each road, and too high below it. Two faults made it.

| Head over a bank, against N = 1 | Square, 2 or 3 cells wide, N = 2 and 3 | Slanting, 1 to 3 cells wide |
|---|---|---|
| Commit 7586734 | −1 to −41% | |
| Each strip is its own weir, with the friction of the crest's level top | −8 to +5% | −33 to +5% |
| A face along a bank's top is a crest too, if the bank parts its two cells | | −10 to +9% |

The first alone took two towns' average losses at N = 2 from +5.1 and +2.4% to −0.3 and +1.4%. Two other means of the speed along a face, by areas, fitted no better than the one by flows.

## The rule, again

With that, 18 of 26 towns had an error of up to 2% at N = 2, so the lower limit at crests went. But a mean hides a small place, and half of a town's buildings stand inside its levee. Each of three guards came from a town that failed:

| Town | Its error in the mean | What went wrong | The guard |
|---|---|---|---|
| 17, at N = 3 | 1.9% | the average loss was 2.1% off | no patch of 3 × 3 probes may be over 10% off |
| 28, with two openings in its levee | 1.5% | the land inside was 6 mm low, and the average loss 2.9% | if the floods meet an opening, no patch may be over 2% off |
| 203 | 1.9% | the 100-year flood found its levee half full, and that loss was 3.6% off | the same, if much land fills up between the two rarest pilots |

I did not mend the opening itself. Cutting a solver's cell there would still leave its entry and exit wrong by a tenth, and that is enough to fail. My first test for an opening took any high ground for a bank, and found one in 27 towns of 28.
Counting only crests finds the five that have one, and a narrow place in five others.

Town 203 was among ten that I had not tuned to, so I drew again. Of seeds 301 to 310, eight kept N = 1. The others took 3 and 4, with average losses 0.6 and 1.6% off, and 100-year losses 0.0 and 0.2%.
Of six more, one took N = 6 and was right, and **one took N = 3 and was 3.4% low**. It loses $11,000 a year in all, and three buildings stand in a film that runs over a hillock. The sub-grid holds a film in each cell's lowest part,
and a building's loss jumps when it gets wet. No measure of depths sees that; one of wet area might.

So a quarter of such towns gain, by 2 to 7 times, and the others pay 10 to 25% for the pilots.

## Against SFINCS

One flood of 1,500 m³/s and 24 hours, on `bigriver`'s valley in cells of 10 m. Both solvers got that terrain, and neither was fitted. SFINCS had its own tables of ten levels, no advection, our Courant number, native vectors, one thread, and only the cells within 1.4 km of the river.
The reference is our solver at N = 1. Errors are in the level of the wet land between 2 and 15 km, far from the outlet, which the two treat differently. The machine was busy, and the runs took turns.

| N | SFINCS: bias, and scatter about it, mm | Ours | SFINCS, CPU-seconds | Ours | Times as fast |
|---|---|---|---|---|---|
| 8 | −32, 6.2 | 0.4, 3.9 | 8.3, 7.9, 8.4 | 0.75, 0.66, 0.69 | 11 to 12 |
| 12 | −38, 7.3 | 0.1, 6.9 | 2.6, 2.0, 2.3 | 0.54, 0.55, 0.43 | 4 to 5 |
| 20 | −45, 15.3 | −1.5, 14.6 | 0.47, 0.69, 0.78 | 0.14, 0.18, 0.10 | 3 to 8 |

The reference favours us, and a fitted roughness would remove a bias, so the scatter is the fair measure. At equal scatter ours is 4 to 5 times as fast at 7 mm and above, and over 11 times at 6 mm and below. Counting the bias, SFINCS at N = 6 (26 s, 29 mm) is further off than ours at N = 20.
An earlier comparison gave 8 to 20 times, but measured each solver against a reference of its own.

## The pilots in full

**The solver's cells** may each hold N × N of the terrain's, which is a *sub-grid*. Each takes from its finer cells how much water it holds at a level, and how deep, wide and rough its faces are.
Its edges follow any crest that runs through it, so a levee of one cell still holds. A notch or a gap keeps its width and its own friction. Buildings and maps stay on the terrain's cells.

With N above 1, the study solves *pilot floods* with return periods of 5, 37 and 273 years, at N and at 1:

1. It fits two numbers to the baseline's levels at N = 1: a change in roughness of at most 9%, and how much a narrow channel loses in turning.
2. It measures the error that is left by how much it changes the chance of a depth, over the flooded land as a whole and on its worst patch. Where the pilots wet little land, it measures the river.
3. It measures the same on the terrain of each scenario that changes it.

The report gives those errors, which look at no building. So each scenario also compares its 2-, 10-, 50-, 500- and 5,000-year floods, with their breaches, at N and at 1. Those give its return periods and maps their errors. Twice what that does to the average, or else the pilots' error if it is larger, is among [the errors of the loss](../docs/flood-model.md#the-errors-of-a-loss).
On a terrain of over about 6 million cells, the pilots compare N with the smallest that fits 1 GiB. If that is N itself, there are none.

## The losers' code

The old solver is in commit 9ee8d5f. Commit 7586734 has the crests without friction, and the limit of 1.5% at crests. The other means of the speed along a face were never committed.
