# Measured on 0.6.0

These are the runs behind [performance.md](../docs/performance.md), with those that went badly. Each command follows `tidelab bench`. They ran on one virtual machine of 32 cores and 128 GiB, whose host had other tenants. *Withheld* is the CPU time for which it waited on that host.

## The main job

Each cell has a pool's jobs in order. CPU time is that of the last job, for the coordinators, the gateways and the stand-ins. Every result equalled its replay, or a local run if it was `paired`.

| Run | Commit | Stretch | Seconds | Runs a shard | Seconds from 99% | CPU-seconds | Withheld |
|---|---|---|---|---|---|---|---|
| `field --faster 1.5 --jobs 3 --faults` | 67810d37 | 5.31, 3.23, 3.31 | 348, 212, 218 | 2.93, 2.26, 2.41 | 47, 45, 37 | 879, 1,183, 2,040 | 4,084 s |
| `brisk --agents 20000 --shards 1000000 --jobs 3`, seed 1 | c8adf76a | 15.05, 8.86, 8.85 | 35.7, 21.0, 21.0 | 2.99, 2.81, 2.57 | 4.8, 1.8, 1.8 | 128, 85, 282 | 222 s |
| Seed 2 | c8adf76a | 10.48, 7.44, 7.02 | 24.6, 17.4, 16.5 | 3.09, 2.76, 2.59 | 7.8, 1.5, 1.7 | 105, 72, 237 | 2 s |
| Seed 3 | c8adf76a | 7.84, 7.40, 6.91 | 18.5, 17.5, 16.3 | 3.06, 2.75, 2.57 | 2.3, 1.7, 1.1 | 107, 74, 244 | 1 s |
| Seed 1, by turns with those | b3049e49 | 8.13, 7.46, 6.91 | 19.3, 17.7, 16.4 | 3.06, 2.86, 2.58 | 2.4, 2.5, 2.1 | 77, 66, 242 | 11 s |
| Seed 2 | b3049e49 | 8.74, 7.00, 6.68 | 20.5, 16.4, 15.7 | 3.10, 2.82, 2.59 | 4.6, 1.1, 1.4 | 79, 67, 243 | 7 s |
| Seed 3 | b3049e49 | 7.45, 6.84, 6.54 | 17.6, 16.2, 15.5 | 3.06, 2.74, 2.57 | 1.9, 1.8, 1.7 | 77, 67, 238 | 1 s |
| `desktops --agents 2000 --shards 100000 --faster 4 --jobs 3`, on 14 cores | b7bfbef6 | 3.30, 3.30, 3.30 | 80, 80, 79 | 3.01, 3.00, 3.00 | 3.0, 3.0, 2.9 | 128, 79, 100 | under 85 s |
| The same at `paired` | b7bfbef6 | 2.58, 2.39, 2.47 | 62, 58, 59 | 2.21, 2.01, 2.00 | 4.9, 5.3, 6.8 | 81, 51, 64 | under 85 s |
| `field-maps --agents 300 --shards 15000 --faster 2 --jobs 2`, on 14 cores | a826b338 | 3.52, 3.12 | 103, 90 | 2.54, 2.34 | 2.8, 4.1 | 262, 88, 467 | 582 s, with all below |
| `quick`, on 14 cores, seed 1 | c71de923 | 2.30, 2.41 | 19.7, 20.7 | 2.13, 2.02 | 1.0, 3.0 | 46, 31, 48 | |
| Seed 2 | c71de923 | 2.39, 2.34 | 21.4, 21.0 | 2.14, 2.02 | 1.4, 2.6 | 54, 33, 49 | |
| Seed 3 | c71de923 | 2.31, 2.16 | 20.1, 18.8 | 2.13, 2.02 | 1.1, 0.9 | 55, 32, 45 | |
| Seed 1 at `paired`, by turns with those | a826b338 | 2.23, 2.30 | 19.1, 19.7 | 2.13, 2.02 | 0.6, 1.4 | 43, 26, 41 | |
| Seed 2 | a826b338 | 2.25, 2.13 | 20.1, 19.0 | 2.14, 2.02 | 0.8, 0.5 | 42, 25, 40 | |
| Seed 3 | a826b338 | 2.25, 2.14 | 19.6, 18.6 | 2.14, 2.02 | 0.8, 0.8 | 38, 23, 36 | |
| Seed 1 at `standard` | a826b338 | 3.14, 3.16 | 26.9, 27.1 | 3.00, 3.01 | 0.8, 0.8 | 55, 32, 52 | |

While a run had 14 cores, the region below had the other 18.

The full `field` was sped up so that three jobs would fit in a quarter of an hour. In its cold job the p99 of an acknowledgement was 31 s, against 0.4 and 0.6 s later, so that job was overloaded. I cannot say how much of that was the host's doing.

An earlier trial, by turns with 0.5.0, had the code of cfdec1b3. The page has its `field` and `votes`. Its `brisk` took 8.3 cold (11.9 at worst) and 6.5 later (6.7), where 0.5.0 took 9.4 (13.8) and 8.3 (15.4).
That 6.5 is under today's 6.9, but the rows above show that the changes in between gained. So compare only runs that took turns on one machine.

## A working day

The four parts are the morning, the time after the leader's death, the night, and the time after the return.

| Flags | Commit | Busy in each part, % | All day | Votes a second in the morning | Small jobs at p99, in shard times: calm; exodus | Check |
|---|---|---|---|---|---|---|
| `--faster 2 --stored 0` | cfdec1b3 | 86, 41, 84, 51 | 65% | 28,600 | not reached | not reached |
| `--agents 1000 --shards 50000 --faster 20 --variants 50 --stored 5000` | cfdec1b3 | 99.9, 99.6, 99.9, 99.8 | 99.8% | 9,900 | 5.2; 22.9 | 1,902 jobs equal |
| `--agents 10000 --shards 500000 --faster 4` | 592adcdb | 99.6, 97.2, 99.4, 99.8 | 99.0% | 19,600 | 6.3; 15.7 | 7,323 jobs equal |

In the first, the machine used 25 cores in the morning and only 17 to 23 afterwards, while the median acknowledgement went from 1.1 to 13 s. At the day's end the pool had not listed its sweeps after about four minutes, and I stopped the run. [what-cells-cost](what-cells-cost.md#cells-that-flapped) has a cause.

The third stored its 100,000 jobs in 143 s. The machine used at most 21 cores, and a coordinator 3.0 GiB. The fleet offered 3.64 times the work that was accepted, against a floor of 3. A sweep's slowest variant had 0.41 of its mean progress.

## Files

`files --faster 1.5` ran at 6c304281 on 12 cores, while the studies below had the other 20. The cold job took 3.37, the one without files 3.11, the one that kept them 3.36, and the reader 3.42. Each took 3.00 to 3.02 runs a shard.

| Most memory in each fifth of the files, MB | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| A coordinator | 683 | 572 | 570 | 692 | 620 |
| A gateway | 248 | 249 | 261 | 333 | 337 |

No gateway passed that peak while the reader drew all 20 GB through them again. Each coordinator stored 19 GiB, and the reader's job took 19 GiB more of the one disk. That left 2 GiB free.

## Precision

The page's tables are from [flood-weighted-years](flood-weighted-years.md). These runs were at 6c304281, on 20 cores.

| Run | Seed 1 | Seed 2 |
|---|---|---|
| The small town to ±2% | 1,385 CPU-seconds, 6,144 years | 686, and 3,072 years |
| Release 0.5.0 for 1,000 years, by turns with it | 386 | 352 |
| `--large --years 256`, with a stated error of 9.0% | 944 | 931 |

My time limit ended the third seed, so the scatters were not printed. Both releases took nearly twice the CPU time for a year that they take on a few cores.
Seed 1 also ran on `tidepool up --agents 19`, with the pool's folder in memory. It had printed its report when my limit of 240 s came. Three runs of each shard would take 219 s on those agents. The coordinators used 106 CPU-seconds, and the gateway 17.

## A region

`region --agents 17 --side 500 --cell 45 --percent 5` ran at b7bfbef6 on 18 cores. The first run took 221 s, new values 62, new curves 60 and the export 85. My time limit ended it during its verification, so its CPU times were not printed.

The page has a second run, at a826b338, which solved 1,760 floods. `flood verify --percent 1` ran 1,665 of its 2,240 shards again, and took 897 CPU-seconds, which is 23% of the first run's.

These earlier runs had the pool, three agents and the analyst on the same three cores. A town of the full region has 87 floods in place of the first column's 17.

| | Two towns of the full size | Twenty small towns |
|---|---|---|
| Flags | `--towns 2 --sizes 4 --percent 5` | `--full 2 --side 100 --cell 60 --buildings 5000` |
| Cells | 10 million | 200,000 |
| Buildings | 100,000 | 100,000 |
| Floods of the ladders and maps | 34 | 1,618 |
| Wet cells in those | 6.6 million | 1.9 million |
| First run | 1,189 s | 174 s |
| Its CPU-seconds, in all | 3,286 | 495 |
| Of those, the analyst's | 52 | 40 |
| The analyst's peak memory | 932 MiB | 314 MiB |
| New values or curves, as a share of that CPU time | 3.1% | 19% |
| Export | 218 MB, verified by a sample | 338 MB, verified in full |
