# Last measured on 0.4.0

These figures are of release 0.4.0, or of 0.3.0 where they say so. They say nothing sure of a later one. Most needed many machines, and were not taken again. [performance.md](../docs/performance.md) has today's figures, and defines the words.

## Targets that it missed

| Target | Measured | Why |
|---|---|---|
| `field-maps` within 0.15 of the same job with sums | 1.9 over it | It accepts almost nothing for its first 35 s. The cause is not known. |
| `basin` within 2.3 | 2.37, with the leader's power cut | It took 2.22 runs a shard. |
| A warm `field` job within 2.6 | 2.62 simulated, though a real one took 2.50 | A job ends with the confirmations of its few longest shards. |
| Provisional outputs for a fifth of a warm `field` job by half of its wait | Two of four simulated jobs had it. | One late block holds them back. |
| A snapshot of at most 500 MB in `field` | 514 MB in a first job, and more in later ones | Sealed jobs keep their votes for rechecks. |
| Stretch 2.2 on `offices`, and 2.3 with pauses every five minutes | 2.30 and 2.36, simulated | A confirmation that is moved often costs a third vote. |
| Shard costs with a Pareto tail, within 30% of their bound | 84% over it at an index of 2, simulated | A draw must find the machine that confirms the longest shard. |
| The sandbox within 1.1 times plain wasmtime, and twice as fast as its NaN mode | 1.49 and 1.3, for code that does nothing but call | NaNs are made canonical at each call, and its depth is counted. |

## The main job, on separate machines

One pool ran these jobs on virtual machines: three coordinators and four gateways of 8 cores each, and eight such machines for the fleet, a 50 ms round trip away. The maps also had three keepers of 8 cores.
Such machines differ by up to 2 times, and their network runs on their own cores. The command is `tidelab bench RUN --analyst FILE --operator FILE --fleet-elsewhere`.

| Run | Jobs | Stretch | Wall time | Runs a shard |
|---|---|---|---|---|
| `field`: 2,000,000 shards on 40,000 agents | One warm | **2.50** | 246 s | 2.09 |
| `brisk`: the same, with shards of 0.24 s | The fleet's first | 10.4 | 24.7 s | 3.19 |
| | Three warm | **5.23** (5.58) | 12.4 s | 2.21 |
| `field-maps`: 200,000 maps on 4,000 agents | One warm | **4.39** | 254 s | 2.78 |
| The same, with `--sums 682 --wet 682` | One warm | 2.49 | 146 s | 2.27 |

A warm `brisk` job stores about 160,000 accepted shards a second, since one vote covers a block of them.
Every result equalled its replay. A cold `field` job took **3.20** on another cluster of this kind, and was not replayed.
The maps' objects peaked at 1.8 GiB on each disk, and at 5.3 GiB in a job that met [faults](../docs/guarantees.md#results). A coordinator that was away for 60 s in mid-job was ready 26 s after its return in `field`, and 4 s after it early in `field-maps`.

With `--agents 400000 --faster 0.1667 --shards 20000000 --sums 200`, on 44 machines, the `field` fleet kept 99.9% of its slots busy for ten minutes. The leader used 3.4 cores and 7.9 GB. That job was not run to its seal.

## A study in which every year is solved

`tidelab bench basin --years 150000 --agents 880 --fleet-elsewhere --analyst FILE` ran once, on a new pool. Each of its 900 real agents had a virtual machine of one core, 50 ms from three coordinators of 8 cores and four gateways of 4.
The leader's power was cut in mid-job, and restored 20 s later. The ideal time comes from the shards and the CPU time that each agent counted. The export has not been verified.
The study was of flood method 2. Today's [weighted years](../docs/flood-model.md#weighted-years) reach that error with far fewer floods.

| Floods solved | Years job, from submit to sealed | Stretch | Runs a shard | From 99% to sealed | The jobs before it | Standard error of the average |
|---|---|---|---|---|---|---|
| 134,082 | 336 s (ideal 142 s) | **2.37** | 2.22 | 6.5 s | 85 s | 0.37%, for which plain stratified years would need 5.1 times as many |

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
