# What the closing runs of 0.4.0 found

## The problem

Values, votes and the dispatcher had each been rebuilt and measured alone, mostly on one busy machine. We ran the whole at full size on separate machines, under faults, for an hour on one machine, and on 900 machines.

## Faults at full size

One pool with 8 GiB disks ran `field-maps` and then `field`, while `tidelab faults record` ran its own jobs beside them. In each, the leader lost its power for 60 s, a coordinator was cut off,
all three lost their power together, and all three disks were filled. A keeper lost its power during the maps. Both jobs equalled their replays, and so did the jobs that ran after them.

| | `field-maps`, cold | `field`, warm |
|---|---|---|
| Stretch | 4.97 | 3.37, against 2.50 for the next job |
| Work resumed after the leader's death | 0.9 s | 2.3 s |
| The old leader was ready, after its return | 4 s, early in the job | 26 s |
| The longest that the recorder's jobs stood | 61 s | 22 s, with the disks full |

The checker called one thing a violation: submissions that were refused while every disk was full. The manual promises just that refusal, so the checker can now be told of such spells (a911f38). It excuses nothing else in them.
We did not find out why small jobs stood for 61 s behind the maps. Long blocks on every slot are our guess.

## Three faults that only these runs showed

- **The store kept the disk of deleted jobs.** A soak's folder grew by 170 MB a minute while its live data stood still. [reclaiming-disk](reclaiming-disk.md) has the cause. A shorter soak had shown nothing.
- **A pool that was restored from one data folder waited for every coordinator.** The folder lacked the objects that its coordinator had been spared. The others could not call those lost until all had answered, and one that had never started could not answer.
  A seat without a disk is now left out. Ignoring every coordinator that has no vote was the other way, but one of those may still have the only copy.
- **Eight reads of the largest outputs once cost the leader its place**, and all eight failed. It shared its cores with two other pools. Seven more runs, four of them at a load near 200, did not show it, and the logs were gone, so it is not mended.

## How large a block of maps should be

A warm job of maps accepted almost nothing for its first 35 s, and stood nearly still again in its middle. We blamed the budget of 30 MB/s for each core, which makes blocks long, and went back to 100 (f2cf4c1). That was a wrong guess.

| Budget | Wall time | Objects at the peak | The slow start |
|---|---|---|---|
| **30 MB/s**, two jobs | 237 and 254 s | 1.8 GiB | 35 s |
| 100 MB/s, one job | over 295 s | at least 1.8 GiB | 35 s |

The last job had one shard left, for about 10 s, when we ended the cluster too soon. So it was neither sealed nor replayed. Its keepers were also other machines.
The budget is 30 again (85583ff). The slow start is in every run, and is not explained. With sums, the same fleet had accepted 33,000 shards after 30 s. The keepers' programs used about a quarter of their cores, so more servers are unlikely to help. The start is where to look next.

## An hour

`tidelab bench soak --keep 20` ran on 688533d with the other budget, on one busy machine. Each sealed job's hash was checked against a local run.

| Minutes | Jobs sealed | The heap's goal | Resident | Disk | Learnt speeds |
|---|---|---|---|---|---|
| 5 | 2,174 | 358 MiB | 628 MiB | 941 MiB | 0.44 to 2.05 |
| 20 | 8,617 | 370 MiB | 711 MiB | 960 MiB | 0.42 to 2.17 |
| 40 | 17,258 | 386 MiB | 745 MiB | 1024 MiB | 0.43 to 2.10 |
| 60 | 25,781 | 396 MiB | 783 MiB | 954 MiB | 0.43 to 2.08 |

Disk and speeds are level. Memory is not quite: the heap's goal grows by about 2 KB for each job, where a job had cost 33 KB. The ledger keeps a record of every job, even a deleted one, and we take that to be the cause.

## 900 machines

[performance.md](figures-of-earlier-releases.md#a-study-in-which-every-year-is-solved) has the figures. All 900 slots stayed busy through the leader's power cut, by the pool's own count every 5 s, and runs went on at about 210 a second.
The same study on 26 machines of 8 cores, with no fault and an earlier kernel, had taken 2.13 at 2.015 runs a shard. We did not run it without the fault, so we cannot say how much of the 2.22 is due to that.
Starting the machines took ten minutes and over two fifths of what we could spend, so the study was sized to seven minutes, not ten. Its machines differed by 3.3 times in speed.

## Figures that were not taken again

These are simulated, over five seeds, from before the last changes to the dispatcher (3617d26).

| Run | Agents | Cold | Warm |
|---|---|---|---|
| `full` | 40,000 | 2.54 (2.64) | **2.13** (2.29) |
| `offices --jobs 3` | 40,000 | 2.88 (2.96) | **2.29** (2.73) |
| `terrain --jobs 3` | 40,000 | 3.13 (3.45) | **2.62** (2.79) |
| `offices --jobs 3 --pause-every 5m` | 40,000 | 2.87 (3.14) | **2.36** (2.51) |
| `offices --jobs 3 --shard-time 10m` | 40,000 | 2.91 (2.99) | **2.52** (2.78) |
| `terrain --jobs 3 --at-once 60 --fast-gateways` | 10,000 | 2.78 (2.79) | **2.59** (2.75) |
| `terrain --jobs 2 --no-caches` | 10,000 | 9.95 (10.3) | **11.3** (13.7) |

They missed four targets: 2.4 with shards of ten minutes, 2.6 on `terrain`, 2.5 for sixty such jobs, and 2.1 runs' worth of a busy fleet's time for each shard, which was 2.19.
In `tidelab sim share field --agents 10000 --small 250`, each analyst got 0.93 to 1.07 of an equal share, and a small job took 3.5 median shard times, or 5.5 at p99.
