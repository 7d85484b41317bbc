# Against release 0.2.0

Release 0.2.0 is commit 3b59861. [performance.md](../docs/performance.md) has the commands, and names the machines.

## Timed in turn

Real pools of 2,000 agents ran seeds 1 to 3, in turn with that release's dispatcher. Each cell has the median stretch, and the worst in brackets.

| `tidelab bench` | 0.2.0, cold | Cold | 0.2.0, warm | Warm | Warm runs a shard |
|---|---|---|---|---|---|
| `quick` | 2.26 (2.33) | 2.24 (2.27) | 2.09 (2.13) | **2.11** (2.13) | 2.04 |
| `offices` | 2.59 (2.61) | 2.44 (2.48) | 2.59 (2.63) | **2.60** (3.08) | 2.49 |
| `field` | 3.05 (3.05) | 2.80 (2.97) | 2.59 (2.81) | **2.50** (2.52) | 2.28 |

The old dispatcher allowed such a job nine looks, at four times the risk from plotters. That is why `offices` gained nothing at this size.
On 40,000 simulated agents, warm `field` went from 3.37 to 2.60, `offices` from 2.72 to 2.24, and `full` from 2.13 to 2.15.

The rest ran three times each: the first two on a quiet machine, and the others beside about five cores of other work.
[Another entry](votes-a-second.md) tells how the last four were first slower than 0.2.0, and what mended that.

| `tidelab bench` | 0.2.0 | This release |
|---|---|---|
| `failover`: the job whose leader is killed, in seconds | 18.1, 18.2, 18.2 | 18.3, 18.2, 18.0 |
| `exodus`: time ÷ what the lost speed explains | 1.06, 1.16, 1.08 | 1.40, 1.03, 1.05 |
| `votes`: durable votes a second | 102,600, 117,800, 114,900 | 111,000, 137,600, 125,100 |
| `votes --sums 682 --shards 500000`: blocks a second | 34,900, 33,200, 34,300 | 44,900, 39,400, 40,700 |
| `empty`: the first job, in seconds | 6.4, 6.5, 6.1 | 2.1, 2.1, 2.1 |
| `empty`: the second job, in seconds | 5.6, 5.7, 5.7 | 1.9, 2.0, 2.1 |

## Last measured on 0.2.0

| Where | Meaning |
|---|---|
| *16 machines* | Virtual machines: 3 coordinators and a client of 8 cores, 4 gateways of 4, and 8 of 4 cores for the fleet |
| *88 machines* | The same coordinators and gateways, and 80 machines of one core with 500 agents each, a 50 ms round trip from the gateways |
| *1,000 machines* | Gateways of 8 cores, and 992 machines of one core with about 40 agents each, a 50 ms round trip away |

| Missed target | Measured | Why |
|---|---|---|
| Stretch 1.3 at `screening`, in a new pool's first job | 1.41 quick, 1.47 full | Each agent must first have ten blocks confirmed by three votes. |
| A small job on a busy pool within 10 median shard times at p99 | 10.2, 9.6 and 11.0 on a real pool of 0.2.0 | Its longest shard runs twice in a row, and the draw that confirms it may not hunt for the fastest agent. |
| Ten times the agents in ten times the time | 400,000 simulated agents take 20 times the CPU time of 40,000, for 11 times the messages. | Every step slows alike, as the state outgrows the processor's caches. |

### The `full` run on real machines

`tidelab bench full --analyst FILE --fleet-elsewhere`, with `tidelab fleet --part K/N` on each of the fleet's machines.
The flood job adds `--job JOB.toml --replay-later`.

| Job | Where | Stretch | Wall time (ideal 88 to 89 s) | From 99% to sealed | Runs a shard |
|---|---|---|---|---|---|
| 682 sums, warm, seeds 1 to 3 | 16 machines | **2.18, 2.15, 2.17** | 191-193 s | 9-11 s | 2.02-2.03 |
| 682 sums, cold | 16 machines | **2.31, 2.77, 2.63** | 205-246 s | 5-9 s | 2.23-2.66 |
| 682 sums at `screening`, warm, seeds 1 and 2 | 16 machines | **1.25, 1.21** | 111, 107 s | 14, 11 s | 1.07 |
| 682 sums at `screening`, cold | 16 machines | 1.49, 1.47 | 132, 131 s | 12, 11 s | 1.32, 1.33 |
| Flood, warm, the pool's second and fourth jobs | 88 machines | **2.15, 2.09** | 190.1, 185.2 s | 9.0, 4.2 s | 2.02 |
| Flood, warm, with the leader and a gateway killed for 20 s | 88 machines | **2.14** | 189.6 s | 6.2 s | 2.03 |
| Flood, cold | 88 machines | **2.37** | 209.9 s | 8.8 s | 2.20 |
| Flood, warm, release 0.1.0 | 1,000 machines | 2.14 | 189.5 s | 6.8 s | 2.04 |
| Flood, cold, with the leader killed, release 0.1.0 | 1,000 machines | 2.80 | 247.7 s | 9.2 s | 2.53 |

On 88 machines progress never paused for over 1.1 s, and the killed gateway got its 10,000 agents back. All four screened results were wrong. Bytes a shard are counted only where the benchmark runs the fleet itself.

| For the first two flood jobs | CPU, on 88 machines | Peak memory | CPU, on 1,000 | Peak memory |
|---|---|---|---|---|
| Coordinators | 503, 164 and 163 s | 1.4-1.7 GiB | 473, 360 and 207 s | 1.4-1.7 GiB |
| Gateways, with 10,000 connections each | 171-228 s each | 460-482 MiB | 236-266 s each | 468-474 MiB |
| One of the fleet's machines | 120 s | 422 MiB | 21 s | 253 MiB |

### Faults in mid-job

Both ran on a quiet machine, though other runs overlapped the calm half of `stalls`.

| `tidelab bench` | Result |
|---|---|
| `stalls` | 281,679 shards' leases expire and 21,232 answers come late. The hash is the calm pool's. Against it, the coordinators' CPU time is 1.13, their mean load 0.93 and their busiest second 0.74. |
| `reconnect`, three runs | After all gateways are killed and restarted, 99% of 40,000 agents are back in 5.4 to 5.5 s. Some then move to their first gateway, so all are counted at once after 17 to 18 s. A coordinator peaks at 1.2 GiB, and a gateway at 49 KiB a connection before, and 54 to 61 after. |

### Coordinators

| What | Command | Where | Result |
|---|---|---|---|
| 22,000 blocks of 64 bytes offered a second, for five minutes | `tidelab bench steady` | quiet B, three runs | **21,920** a second. Vote to acknowledgement: p50 12 ms, p99 **47 ms** in each. A killed leader pauses progress for 0.14 to 0.27 s. A coordinator peaks at 1.4 GiB. On the faster host p99 is 30 ms. |
| Committing 20 and 100 MB a second | `go test ./internal/replica -bench Commit -benchtime 12000x` | 4 busy cores, three runs | p99 5-7 ms, and 6-11 ms |
| An emptied member of a 1 GB group votes again | `go test ./internal/replica -bench Rejoin -benchtime 3x` | load 50 | 10.6 s |
| Raising 2,000,000 screened blocks to `standard` | `go test ./internal/pool -bench Seal -benchtime 1x` | load 130 | the leader is held for 1.3 s |

Acknowledgements are timed at the agent, in buckets that round up by at most 9%.

### Sharing

60 analysts kept 40,000 agents busy, while visitors each submitted 1,000 shards. These are seeds 1 to 3.

| Command | Where | An analyst's work ÷ an equal share | A small job, in median shard times | At p99 |
|---|---|---|---|---|
| `tidelab bench share --analyst FILE --operator FILE --fleet-elsewhere` | 16 machines, 0.2.0 | **0.97-1.03** | 7.2, 7.4, 8.5 | **10.2, 9.6, 11.0** |
| `tidelab sim share full` | simulated, 0.2.0 | 0.99-1.01 | 6.1-6.3 | 8.4-8.6 |

### Wide and large

| What | Command | Where | Result |
|---|---|---|---|
| 250,000-cell maps and a 200 MB input, on 200 agents | `tidelab bench wide --shards 500` | quiet B, three runs | sealed in 9.3-10.9 s. Peaks: a coordinator 1.0 GiB, a gateway 271 MiB, all 200 agents 4.1 GiB. |
| Such shards without a pool: 4,000 and 40,000 | `tidepool run --cores 6` | busy | 30 and 309 CPU-seconds; 830 and 897 MB |
| 2,000,000 and 20,000,000 near-empty shards | `tidelab bench empty --shards N` | quiet | cold 5.2 and 39.9 s, warm 4.0 and 37.3 s. A coordinator peaks at 198 and 287 MiB. |
| Simulating three jobs on 40,000 agents, and three of ten times the size on 400,000 | `tidelab sim stretch full --seeds 1`, then with `--profile FILE --shards 20000000` | 8 quiet cores | 103 and 2,064 CPU-seconds; 1.8 and 18.2 GiB |

With 400,000 agents, 800 of them lie, and both sealed jobs had their quorum raised: stretch is 3.25 cold and 3.14 warm, and 1.45 at `screening`.

### Commands and API calls

`tidelab bench calls`, on a quiet machine, times 43 commands and 41 requests, five times each. It leaves out those that change the pool's members or epoch.
The small pool has 40 agents and a sealed job of 200 shards. The large one has 40,000 agents, 10,000 old jobs and a sealed job of 200,000 shards.

| Median (worst), in ms | Small pool | Large pool |
|---|---|---|
| `tidepool status`, like most commands | 11 (14) | 10 (12) |
| `GET /jobs/{job}`, like most requests | 0.8 (1.1) | 0.9 (1.0) |
| `tidepool submit` | 12 (13) | 20 (24) |
| `tidepool job resume` | 11 (12) | 71 (119) |
| `tidepool export` | 16 (21) | 74 (75) |
| `tidepool job cancel` | 11 (11) | 89 (177) |
| `tidepool backup` | 15 (18) | 93 (101) |
| `tidepool audit`, the slowest | 43 (46) | 387 (399) |
| Renaming a job, while the large pool is offered more votes than it can take | 1.6 (2.3) | 1.8 (364) |

### Faults on separate machines

Two pools of release 0.2.0 on separate virtual machines were recorded for 32 minutes, each with two gateways and 200 agents. They met 131 faults: power loss that drops unsynced writes
(on one coordinator, on two, on all, and on gateways), partitions both ways and one way, killed leaders, pauses, lost and late packets, slow and full disks,
clocks set 30 days ahead, and a coordinator's machine replaced by an empty one. 18 of them left no majority.

| Coordinators | Calls | Jobs sealed | Violations | Slowest `status` | Work resumed after 15 leaders were killed: median, slowest |
|---|---|---|---|---|---|
| 3 | 221,348 | 5,800 | 0 | 4.3 s | 0.23 s, 1.75 s |
| 5 | 226,507 | 5,819 | 0 | 4.3 s | 0.28 s, 0.33 s |
