# Values, kernels and inputs go through the log

Since changed: only small values still do. See [large-values](large-values.md) and [inputs-in-chunks](inputs-in-chunks.md).

## The problem

A block may be accepted only once its value is on a majority of disks, and a member has caught up only once it has every live value, kernel and input.

| Option | Costs |
|---|---|
| A store of blobs beside the log, with only hashes in the log | Its own replication, repair, catch-up and clean-up, and a proof that they agree with each change of members. Each byte is written once. |
| **Everything in the log, in parts of at most 1 MiB** | Each byte is written twice, and votes wait behind bulk data. |

The starting design kept large values out of the log. We built only the second option, in which both rules hold by construction, and measured whether it is affordable.

## Commit latency under load

`go test ./internal/replica -run '^$' -bench 'Commit|Throughput' -benchtime 10000x` proposes an entry every millisecond, on time or not, and stores it as
values of 5 KB. All three members share one process of 8 threads and **one disk**, on a 32-core virtual machine that other work held at a load of about 50.
`dd` wrote 389 MB/s to that disk. Times run from when a proposal was due until it was applied. Three runs:

| Load | Median, ms | p99, ms | Worst, ms |
|---|---|---|---|
| 1 MB/s | 1.2, 1.6, 1.5 | 8, 10, 9 | 17, 21, 16 |
| 20 MB/s | 2.4, 2.2, 2.2 | 19, 13, 14 | 52, 65, 65 |
| 100 MB/s | 9.2, 7.0, 7.9 | 596, 61, 45 | 688, 95, 67 |
| 100 MB/s, in memory | 1.0, 2.3, 2.5 | 15, 97, 101 | 34, 127, 129 |

Flat out, with 32 MiB under way, it commits 128, 120 and 117 MB/s.

The main job stores about 5 KB for each block, so at most some 40 MB/s at 7,000 blocks a second. At 20 MB/s the p99 is well inside 50 ms.
At 100 MB/s it is not, here: that asks one disk for 600 MB/s. But the runs in memory have long tails too, so the busy machine shares the blame.
Members with a disk each have not been measured.

## What keeps bulk data out of the way

- Entries have their own connection, so no heartbeat or acknowledgement queues behind them.
- A follower has at most 32 MiB in flight, and the newest 64 MiB of the log stay in memory.
- A snapshot streams from a frozen view on a third connection, and the leader holds its log meanwhile. An emptied member of a group with a little over 1 GB
  voted again after 10.6 s, with 20 MB/s arriving and a p99 of 18 ms (`-bench Rejoin -benchtime 3x`).
