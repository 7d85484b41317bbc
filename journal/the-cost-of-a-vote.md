# The cost of a vote

This follows [the-leaders-lock](the-leaders-lock.md) and [short-shards](short-shards.md). [lighter-votes](lighter-votes.md) came after it.

## The problem

A leader should be able to count 130,000 single votes a second: at most 7 µs of its lock for each, 35 µs of its CPU in all, and 60 µs of a gateway's.
A vote needs a MAC, a hash, two tickets and a few dozen reads of memory. If those reads overlap, the floor is about 2 µs under the lock and 4 beside it.

## Where the time goes

These are 40 s of a new pool's first `brisk` job in single shards, on 17 machines: 2.2 million votes from 40,000 agents, with 682 sums each. Small values had already left the log.
The counts are from each program's own metrics and profiles, and from `/proc`. The virtual machines had no counters of cache misses.

| For each vote | Leader | Follower | Gateway |
|---|---|---|---|
| CPU | 65 µs | 20 µs | 93 µs |
| of which the garbage collector | 27 | 4 | 15 |
| of which system calls | 4 | 6 | 15 |
| Under the lock | 17 µs | | |
| Allocations | 19 | 5 | 24 |
| Bytes allocated | 6,500 | 1,900 | 4,600 |
| Reads and writes | 0.46 | 0.07 | 2.2 |

Under the lock, applying votes took 6.9 µs, taking answers 5.4, and ticks 2.3. No function but the prefetch itself had over 1 µs.
The leader collected 50 times in those 40 s. Two fifths of its garbage was the one copy of each gateway's frame, and two fifths of its live heap the ledger's blocks, which are full of pointers.

At the pace of a warm `field` job each vote costs far more: 140 µs on the leader and 230 on a gateway, with provisional outputs being read meanwhile. Batches are smaller, and a gateway sends each agent a heartbeat every second.

## The heap's pace

A collection costs in proportion to the live heap, which was allowed to grow by 40%. That suits a heap of 3 GiB, and is needlessly mean to one of 1 GiB.
Garbage may now come to twice the live heap, up to 1.5 GiB on a coordinator and 0.5 GiB on a gateway.

| Flat out, on two different clusters | Before | After |
|---|---|---|
| The leader's collections for each million votes | 23 | 5 |
| Its collector, for each vote | 27 µs | 6 µs |
| Its CPU in all | 65 µs | 55 µs |
| Its lock | 17 µs | 19 µs |
| Votes a second | 55,000 | 49,000 |
| A gateway's collector | 15 µs | 5 µs |
| A gateway's CPU in all | 93 µs | 85 µs |

The collector's share fell as expected, but the rate did not rise. It is set by the lock, and most of the collector's work had been on idle cores.
The second run had other machines, and had the trust rules in a package of their own, at about three more allocations a vote. We did not separate those two.
In a warm `field` job the leader's CPU went from 140 µs a vote to 107, and its memory from 2.5 GiB to 4.0. The targets are all missed.

## Does prefetching still pay?

It is 300 lines of the dispatcher, so we tried to delete it. These are one run each of `BenchmarkLeader` without liars, side by side on a busy machine. The simulation is the same in all.

| Prefetching | Votes a second of the core's own time |
|---|---|
| **All** | **42,500** |
| None for patrols, or for agents that were passed over or freed | 37,700 |
| None for draws | 33,800 |
| None in the dispatcher | 31,400 |

It stays.

## What was not built

- **Deadlines in place of patrols.** Going round the tasks is a twentieth of the lock's time. The rest of a patrol is draws.
- **Reusing the frames' buffers** would save a third of the leader's garbage. But votes, greetings and values point into them, and one pointer that was kept too long would change a value after its hash was checked.
- **Blocks, tasks and leases without pointers** are the step that is left. They would cut both the collector's work and the misses, and mean writing the ledger's pages and the dispatcher's lists again.

With blocks sized to a budget of votes, no run that we know needs more than 50,000 a second.

## The losers' code

The heap that grew by only 40% is in 9ee8d5f, and its new pace is 042d531. The builds with less prefetching were never committed.
