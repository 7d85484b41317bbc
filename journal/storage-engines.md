# The log's files, and the store

All figures: one shared 32-core virtual machine at a load of about 45, ext4, three alternating runs of each design.
Both losing designs are in `internal/replica/kv/engines_test.go`.

## The log

It takes up to 100 MB/s, is synced for every commit, and is deleted soon after. It must also run in the simulator, and tell a torn write from damage.

`go test ./internal/replica/kv -run '^$' -bench LogEngine -benchtime 2000x` appends and syncs 500 KB at a time, and keeps the last 128 MB.

| | MB/s | Median | p99 | Worst | Bytes written for one |
|---|---|---|---|---|---|
| **Our segments** | 297, 385, 288 | 1.3, 1.0, 1.4 ms | 7.8, 4.7, 5.8 ms | 64, 35, 41 ms | 1, by design |
| Pebble, with its own log | 218, 285, 212 | 1.8, 1.5, 2.0 ms | 8.1, 4.0, 6.9 ms | 22, 130, 17 ms | 1.85 |

The tails are alike, so speed alone would not justify 800 lines. Two other things did. Segments have no goroutines, so the simulator tears the real files.
And an empty frame after each sync shows that a bad last batch had been synced, which a log that drops any bad tail cannot know.
etcd's log was not tried, as it does not go through a file-system interface.

The simulator found one bug here, in 1 seed of 20,000. A power cut had left a hole of 17 bytes with a whole, unsynced batch behind it. The mark that closes a
segment has 17 bytes too. It filled the hole, and the batch came back at the next start. A segment is now read only as far as its successor says.

## The store

In the starting design's trials, Pebble made 398,000 updates a second and bbolt 25,000. Pebble runs without its own log, since the Raft log can replay it.

We expected ascending keys to spare values from compaction. They do not: two jobs interleave, blocks finish out of order, and each checkpoint touches both
ends of the key space. `-bench ValueLayout -benchtime 400000x` stores 2 GB of 5 KB values that way.

| | MB/s | Bytes written for one |
|---|---|---|
| **Values in blob files** | 237, 230, 209 | 1.02 |
| Values in the tables | 228, 211, 194 | 2.12, 2.07, 2.13 |

The first measurement showed 3.0 for both, and nearly had us drop blob files. Pebble's total counts a log that is switched off, and counts flushed blob files twice.
The benchmark now counts the bytes at the file system.

Pebble marks blob files as experimental, so `go test ./internal/replica` cuts their power and flips their bytes. In one trial, a folder of 722 MiB fell to
149 MiB within 5 s of deleting its values, with no further writes. Of that, 136 MiB was the log that is kept for absent members.

## A full disk

Pebble ends the process if it cannot write its manifest, and a log cannot go on after a failed write. We considered closing and reopening everything, and
pausing below a reserve, which a small disk never has. The simplest was a file system whose writes wait for room. A full disk is then a slow disk, which is handled anyway.

## The slowest commits

`-bench Commit` had a p99 of 40 to 60 ms at 100 MB/s, with a median of 1.5. We logged every slow call to the file system beside every slow proposal.
All 925 proposals of over 20 ms fell within a flush, and only 9 met one slow sync of the log. The three members apply the same entries, so they flushed together,
each into 64 files with a sync for each. Three runs of each option in turn, on 4 cores and one disk, at a load of about 25:

| Option | p99, ms | Worst, ms |
|---|---|---|
| As it was | 53, 56, 59 | 81, 75, 119 |
| Files of 16 MiB, not 2 | 17, 16, 20 | 30, 29, 38 |
| A pause of 1 ms after each 512 KiB of a flush | 23, 15, 11 | 48, 33, 20 |
| Members flush in turn | 91, 7.0, 4.6 | 168, 23, 8 |
| **Larger files, in turn** | **5.3, 5.6, 5.3** | **11, 12, 15** |
| and the pause | 6.0, 12, 5.4 | 12, 57, 22 |

The build that was kept, against the old one in turn, with `-benchtime 12000x` (`Throughput`: `3000x`), at a load of 30 to 50:

| | Before | After |
|---|---|---|
| 100 MB/s: p99, ms | 46, 61, 61 | 11, 5.7, 5.6 |
| 20 MB/s: p99, ms | 8.6, 9.3, 12.7 | 6.8, 6.1, 4.7 |
| `Throughput`, MB/s | 248, 162, 227 | 217, 308, 326 |

Some of the gain from taking turns comes from the members' sharing one disk. Separate disks were not measured.

`tidelab bench steady` writes far less. With 2,600 agents (12,900 blocks a second, all that 4 cores carry) for three minutes, 125 proposals took over 20 ms before, and 53 after,
in one run each. Of those 53, 34 met the checkpoint. It holds up the machine's lane for about 10 ms of CPU each second: 7 for the ledger to encode 2.5 MB of pages, and 3 in the store.

| Also tried | Result |
|---|---|
| A checkpoint every 0.1 s, 1 s or 10 s | 7, 10 and 35 ms of CPU each. The acknowledgement's p99 was 94, 47 and 86 ms, in one short run each. It stays at 1 s. |
| Cutting a segment down by 2 MiB at a time before deleting it, on a disk mounted with `discard` | In a trial outside the product, a sync waited 1 to 2 ms in place of 3 to 4. Too little to keep. |
| Writing over an old segment | In that trial a sync took 0.15 ms in place of 0.29. Old frames would pass their checksums, so it needs a new format. |

We had suspected deletions and the making of segments first. Neither mattered much.

The larger files have one price. Five seconds after 574 MiB of values were deleted from an idle store, 47 MiB were left, where 9 had been.
With room in the block cache, reading those values one by one took 4.5 to 5.0 µs each, where it had taken 15.4 to 15.7.

## The order of writes

1. **Append.** A batch of entries and the coordinator's own state are written together, and synced once. Only then does it acknowledge or vote.
2. **Apply.** A committed entry changes the ledger in memory, and writes its values to the store, unsynced.
3. **Checkpoint.** Each second, the ledger's changed records go into the store in one batch, with the index of the last entry.
4. **Flush.** Every 64 MiB or 10 s, the store is made durable. Coordinators take turns, since a flush slows the log's syncs.
5. **Compact.** A new segment says where the log now starts, and earlier ones are deleted.

A start loads the last checkpoint, and applies the entries after it again. It reads neither ended jobs nor departed workers. Each checkpoint keeps an index of those in the store, and they are read when they are needed.

Each frame of the log has a checksum, and records how much of its file was synced before it. So a bad frame is damage if a later one says that it had been synced,
and otherwise an unfinished write. After each sync, `log/END` gets the log's new length, without a sync of its own. A log that is shorter than that has been cut, and counts as damaged.

The log names the store's folder that is in use, and any other is deleted. A store's `spare-` files hold its parity. After a restore that did not finish, the next deletes what that one wrote, and refuses if it finds another store.
