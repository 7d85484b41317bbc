# Ended jobs and departed workers live in the store

## The problem

The ledger held every job and worker that the pool had ever had. A consortium's year is 100,000 stored jobs and 30,000 queued ones, and a surge leaves 400,000 departed workers.
With those a coordinator took 1.7 GiB and 5 s to restart, and a submission took 20 ms. Memory alone was the smaller part of the trouble: some twenty rules and views went through all jobs or all workers.

## The options

| Option | Verdict |
|---|---|
| Keep every record in memory, and replace the walks with running totals | Built, at 206bba54. It mends the submission, but the heap stays at 640 MiB and a restart at 2.5 s. |
| Keep a small stub of each job in memory | Not built. A restart would still read them all, and a catch needs each job's voters, which are no stub. |
| Have each command write an index, and read it through an overlay | Not built. Every change to a job would need its own index code, and a vote would pay for it. |
| **Have each checkpoint derive an index from the records that it writes** | Chosen, at 4b633f05. The code that it replaced is at 206bba54. |

One function says what the index should have of a job, and the checkpoint writes the difference. Whatever changed since is in memory, so a search takes both and judges each job by its state now. `ledger/index.go` has the lists.

- **Who holds a job?** The dispatcher, sealers and sessions all keep pointers. To pin each would have touched every one of them, and one missed pin is a stale copy. A table of weak pointers gives a record one object for as long as anybody holds it, so eviction asks nobody. The store is read even when that table has the object, or else a simulation would depend on the collector.
- **A read that fails.** The first idea was to return nothing and set a flag, as evicted pages did. But "no such worker" would have reached an agent as a refusal before anybody looked at the flag. So a failed read panics, and the command, view or leader's step that needed it ends there. A view fails alone. The others stop the coordinator until its store is mended.
- **Upgrades.** A coordinator of 0.5.0 can get a copy of a new one's store, and would let its index go stale. So under rules 4 there is no index, nothing is evicted, and digests are the old ones. The raise writes the whole index in one checkpoint, which took 3.6 s for 100,000 jobs and 400,000 workers.
- **Digests** took records at a stride, which would now be 3,000 random reads a second. They take a run of neighbours. At first a digest that met a damaged old record stopped its coordinator, so three different bad sectors would have stopped a pool that needed none of them. It now only gives no digest.
- **Catches.** The index has an entry for each voter of each small sealed job. A scan of one list of voters for each job would write less, but read 100,000 records for every catch.
- **Standings.** One catch can end the trust of thousands of an owner's absent workers. So each owner counts its workers by the length of their streaks.

## Measured

`BenchmarkHistory` in `internal/coordinator` runs a real core on Pebble without the log, on three cores of a busy machine. All columns but the first have the whole past. A range is of three alternating runs, and the other figures are of one.

| | A new pool | Before (00aafde7) | Totals of room (206bba54) | The index (4b633f05) | All changes (dadbf9ac) |
|---|---|---|---|---|---|
| Live heap, MiB | 2 | 609 to 674 | 639 | 166 | 130 to 133 |
| A submission, µs | 33 to 45 | 14,500 to 21,200 | 30 | 47 | 42 to 74 |
| A second of ticks, ms | 0.04 | 1.0 to 1.4 | 1.2 | 1.2 | 0.7 to 1.2 |
| A restart, ms | 4 to 5 | 3,990 to 4,340 | 2,540 | 211 | 149 to 199 |
| A new leader, ms | 0.02 | 102 to 136 | 104 | 1,790 | 24 to 41 |
| Applying a whole job of four shards, µs | 154 to 212 | 101 to 154 | 110 | 171 | 149 to 263 |
| The checkpoint of 80 such, ms | 2.4 to 3.3 | 0.8 to 0.9 | 0.8 | 2.2 | 2.0 to 3.5 |

The index alone made a new leader far slower, since it read every job to find those that are owed a check. It now lists them as their turns come (47e73392).
Go's maps never shrink, and copying them took the heap beside 400,000 departed workers from 92 MiB to 57 (72489387). Most of that is the cache of 50,000.
100,000 stored jobs alone leave a heap of 14 MiB, and a restart of 5 ms.

The same past was also copied into the stores of three real coordinators, which had no agents. Each figure is a run's median. There were three runs after the changes, and one before.

| | A new pool | Before | After | After ÷ new |
|---|---|---|---|---|
| The leader's resident memory, MiB | 61 | 1,750 | 188 | |
| A submission, ms | 1.9 to 3.3 | 20.5 | 2.2 to 2.6 | 0.7 to 1.4 |
| The idle leader's CPU time, ms a second | 57 to 86 | 89 | 67 to 70 | 0.8 to 1.2 |
| From killing the leader to a submission, ms | 55 | 224 | 103 to 110 | 1.9 to 2.0 |
| From starting all three to a submission, ms | 287 to 357 | 7,040 | 410 to 467 | 1.3 to 1.4 |
| From starting a follower until it is ready, ms | 104 to 133 | 4,950 | 251 | **1.9 to 2.4** |

The aim was at most twice a new pool's cost, and a follower's restart misses it. Without the log and the network, ticks, restarts and new leaders all miss it by far.
What is left goes with the queue and not with the past: a queued job takes 2.4 KiB, 5 µs at a restart and 1 µs of a new leader.

## What it costs

- The store grew from 61 MiB to 111. A vote costs about 2% more, by a profile of `BenchmarkVotes`.
- A stored job takes 17 µs to read. A catch reads each that its worker voted in, within one command, and a fleet that turns noisy reads all that have votes. That took 2 s for 100,000. To do it in steps would leave sealed jobs out of doubt meanwhile, which every rule that trusts a seal would have to know.
- A worker that returns takes 8 µs in a small pool, and 77 among 400,000. A new leader pays that for each connected machine that has not voted lately and is not in its cache.
- A search reads all of its analyst's jobs, and a set is read with all its members.

Files, packs, objects and crates are still all in memory, and so is each worker that was ever banned, has a verdict or is vouched for.

## Tests

`FuzzStoredRecords` gives the same commands to a ledger with everything in memory, and to one with no cache whose store fails now and then. It failed when the voters' list or the twins' list was left out, and when a failed read passed for a missing key.
All tests of `internal/pool`, and the pool simulator, now run with no cache. They found at once that a job which was live at a restart stayed listed as live.
A real pool of 0.5.0 with 2,560 sealed jobs was upgraded node by node in mid-job, with an old and a new coordinator each emptied on the way. No digest differed, and a later ban had stored jobs run again.

## What stays in memory

These are the details behind [the manual](../docs/storage.md#what-grows), as of release 0.8.0.

| What | Where | Bound |
|---|---|---|
| Votes of sealed jobs, for [rechecks](../docs/trust.md#after-sealing) | disk | 3 million blocks, of about 100 bytes each, or twice as many with jobs that are being rechecked or built on |
| The same, of jobs over 65,536 shards | memory too | the same bound. Those of smaller jobs are read back when they are needed. |
| Votes of screened jobs | disk | about 100 bytes for each block, until their jobs are sealed or deleted. Those of the newest 3,000 jobs or 3 million blocks are in memory too. |
| The record of a job that waits, runs, is being rechecked, is disputed, or has failed and keeps shards | both | 2 to 3 KiB for each |
| The record of any other job, even a deleted one | disk | about 1 KiB for each. The last 2,048 to be used are in memory too. |
| A worker's record | disk | under 1 KiB for each. Memory has up to 50,000 idle ones, and all that have voted lately, are vouched for, have been caught or were ever banned. |

For rechecks, the pool remembers the votes of the newest sealed jobs, up to 3 million blocks in all, or twice that for jobs that are being rechecked or built on.
Of an older job it keeps an *archive*, until the job is deleted: who backed each block, and the start of its hash. That is all that a check needs. After a catch or a ban the leader searches
the archives, and that worker's blocks there get a whole new quorum, in which two trusted voters cannot uphold the sealed answer. Their old voters are caught if it is overturned. Their votes settle nothing, but a vouched one still keeps volunteers from disputing a vouched job.
`check-seal` shows that doubt at once, and a job that rests on an archived one has that archive searched before it is sealed.
Up to 3 million such blocks are rechecked at a time, and `doctor` counts the jobs that wait behind them. Rechecks that lack a vouched machine, a group or a larger machine hold up no job that needs less.
