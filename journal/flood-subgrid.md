# Solving fewer cells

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

Muncie fits the cache, so it only pays: for a face's width, the shaking, and the search for changes. I did not time bands and front surveys apart. By count, under rain, the surveyed blocks fell from 113 to 42 million, against 429 million stepped.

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

An opening with no sill is not a crest, and may lie inside a cell. It passed 0.79 to 1.76 times as much as at N = 1. In 6 to 8 of 100 made-up valleys, all torrents, the flood breaks into waves of up to 0.6 m. The pilots are the guard against both.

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

## Against SFINCS

One flood of 24 hours on the wet 996 × 288 cells of `bigriver`, on one thread of a busy machine. SFINCS took 58, 3.2 and 1.1 CPU-seconds with sub-grids of 2, 4 and 6, once each. The last two were 17 and 27 mm from the first, as a root mean square,
and all were 160 mm below its own plain grid. By turns with ours, three times, its sub-grid of 4 took 2.3 to 3.0 s. Ours took 0.27 s at N = 4 and 0.11 to 0.15 s at N = 6, each the best of several runs.
Once fitted, those are 12 and 16 mm from N = 1 over the pilot floods. So at about equal error ours is 20 times as fast, and at equal cells 8 to 11 times. The two errors are against different references, and our pilots are not counted.

## The losers' code

The old solver is in commit 9ee8d5f. The limit of 1.5% everywhere is in 3027696, until 79f69de. The other means of the speed along a face were switches in a trial that was never committed.
