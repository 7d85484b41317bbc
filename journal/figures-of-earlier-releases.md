# Figures of earlier releases

These were not measured again on 0.8.0, so [the manual](../docs/performance.md) leaves them out. They are of release 0.4.0, unless a section names another. Where there are several runs, a figure is their median, with the worst in brackets.

## Targets that were missed

| Target | Measured | Why |
|---|---|---|
| `basin` within 2.3 | 2.37, with the leader's power cut | It took 2.22 runs a shard. |
| Provisional outputs for a fifth of a warm `field` job by half of its wait | Two of four simulated jobs had it. | One late block holds them back. |
| 130,000 single votes a second, at 7 µs of the leader's lock each | 43,900, at 21 µs | Each vote waits for many reads of memory. Blocks grow so that no job needs that rate. |
| A snapshot of at most 500 MB in `field` | 514 MB in a first job, and more in later ones | Sealed jobs keep their votes for rechecks. |
| Stretch 2.2 on `offices`, and 2.3 with pauses every five minutes | 2.30 and 2.36, simulated | A confirmation that is moved often costs a third vote. |
| Shard costs with a Pareto tail, within 30% of their bound | 84% over it at an index of 2, simulated | A draw must find the machine that confirms the longest shard. |
| The sandbox within 1.1 times plain wasmtime, and twice as fast as its NaN mode | 1.49 and 1.3, for code that does nothing but call | NaNs are made canonical at each call, and its depth is counted. |

## A study in which every year is solved

`tidelab bench basin --years 150000 --agents 880 --fleet-elsewhere --analyst FILE` ran once, on a new pool. Each of its 900 real agents had a virtual machine of one core, 50 ms from three coordinators of 8 cores and four gateways of 4.
The leader's power was cut in mid-job, and restored 20 s later. The ideal time comes from the shards and the CPU time that each agent counted. The export has not been verified.
The study was of flood method 2. Today's [weighted years](../docs/flood-model.md#weighted-years) reach that error with far fewer floods.

| Floods solved | Years job, from submit to sealed | Stretch | Runs a shard | From 99% to sealed | The jobs before it | Standard error of the average |
|---|---|---|---|---|---|---|
| 134,082 | 336 s (ideal 142 s) | **2.37** | 2.22 | 6.5 s | 85 s | 0.37%, for which plain stratified years would need 5.1 times as many |

## A study's precision

`tidelab bench precision` runs the town of `flood init --basin` with one seed after another, on one machine. These are eight seeds with each release, on four busy cores. A scatter is the deviation of a figure between the seeds.

| Release | Years | CPU-seconds | Scatter of the average | Of the 100-year loss | Of the median building | Of the 10-year map |
|---|---|---|---|---|---|---|
| 0.5.0 | 1,000 | 236 | 13.6% | 20.4% | 136% | 2.3 cm |
| 0.6.0 | 768 | 219 | 1.5% | 3.3% | 15% | 1.9 cm |

With one seed, the baseline's average was within ±2% after 12 CPU-minutes. The error that 0.5.0 states would take about 8 hours to fall so far.

## Simulated

The simulator runs the real rules with a 4 ms round trip, and a leader whose CPU is free unless `--vote-time` is given.
The command is `tidelab sim stretch`. Single jobs differ by 0.1 or more, so five seeds fix a figure only to about 0.05.

| Run | Agents | Seeds | Cold | Warm |
|---|---|---|---|---|
| `field --jobs 3` | 40,000 | 4 | 3.22 (3.29) | **2.62** (2.66) |
| `brisk --vote-time 23us` | 40,000 | 4 | 6.66 (7.66) | **4.59** (5.58) |
| `noisy --jobs 3` | 8,000 | 3 | 3.67 (3.75) | **3.58** (3.65) |
| `quick` | 2,000 | 5 | 2.30 (2.88) | **2.13** (2.20) |
| `offices` | 4,000 | 5 | | **2.30** |
| `offices --pause-every 5m` | 4,000 | 5 | | **2.36** |
| `offices --shard-time 2h --pause-every 1h` | 500 | 5 | 3.01 (3.13) | **2.96** (3.01) |
| `offices --three-owners`, whose floor is 3.3 | 1,000 | 5 | 4.75 (5.80) | **3.66** (3.80) |
| `offices --cost-rise 100` | 2,000 | 5 | 2.95 (3.21) | **2.51** (2.52) |
| `offices --cost-pareto 3` | 2,000 | 16 | 2.71 (3.35) | **2.39** (2.83) |
| `offices --cost-pareto 2`, whose bound is 2.14 | 1,000 | 16 | | **3.94** (8.8) |

With `--jobs 3` the warm figure is that of the third job, which still meets more liars than later ones do.

## The cost of a vote

These are from one run each, on separate machines with a leader of 8 cores. *Flat out* is `tidelab bench votes --agents 40000 --slots 2,4,4,8 --sums 682 --shards 1000000`, and the other column is a cold `field` job.

| | Flat out | In `field` |
|---|---|---|
| Votes a second | 43,900 | 18,400 |
| The leader's lock, for each vote | 21 µs | 32 µs |
| The leader's CPU, for each vote | 58 µs | 108 µs |
| A follower's | 22 µs | 48 µs |
| A gateway's, with its heartbeats | 62 to 79 µs | 196 to 215 µs |
| The leader's memory | 2.6 GiB | 3.4 GiB |
| `status` at p99 | 296 ms | 45 ms |

## Kernels

These were measured on release 0.3.0, and still hold for wasmtime. On wazero, 0.5.0 takes up to 1.5 times as long.
`tidelab bench sandbox --rounds 5 --rate-time 200ms` times each way in turn and compares the outputs. These are medians of three such runs on a quiet machine, ÷ plain wasmtime's.
Native is `cc -O2 -ffp-contract=off`.

| Workload | Native | Sandbox | Wasmtime's NaN mode | Sandbox on wazero |
|---|---|---|---|---|
| C solver | 0.67 | **0.72** | 1.61 | 1.53 |
| C Monte Carlo loop | 0.33 | **0.31** | 1.44 | 0.57 |
| C, only recursive calls | 0.69 | **1.49** | 1.99 | 2.12 |

| Shards a second | 1 core | 4 | 16 | 32 |
|---|---|---|---|---|
| Near-empty | 190,000 | 478,000 | 1,730,000 | 2,480,000 |
| 682 sums | 121,000 | 452,000 | 1,190,000 | 1,770,000 |
| 0.4 ms of arithmetic | 2,340 | 7,880 | 24,500 | 41,300 |
