# Blocks, and cuts that the first vote logs

## The problem

Votes compare only if they are on the same range of shards, so a cut has to be agreed. But block sizes follow
measured cost and speed, which only the leader knows, and a leader can die with thousands of cuts in its memory.

## The options

| Who fixes the cut | Cost | Verdict |
|---|---|---|
| The job, with one block size at submission | none | The cost of a shard is unknown then, and the tail needs single shards. |
| A log entry for each cut, before the lease goes out | one more commit on the way to every first vote, and half as many records again | Correct, but an idle slot waits for a disk. Not built. |
| **The block's first vote** | none while one leader lives | Chosen. |

A lease names a range that the ledger has never heard of. The first vote to reach the log makes it a block. A later
vote on a range that overlaps it, but is another size, is void. Two leaders can cut the same shards differently, and
then the log decides: `yield` in `internal/pool/dispatch/task.go` drops the loser's leases and puts its other shards back.

The waste is small because a new leader hears which leases agents still hold before it cuts anything, and leaves the
gaps between blocks until last. In the simulator a fail-over in mid-job changed the runs a shard from 2.018 to 2.017
(`tidelab sim stretch quick --upset fail-over`), and added the election's second and nothing else.

## What went wrong

Blocks are grouped in pages, one for each kept subtree, and a page that is done is kept only in its encoded form.
The first version found a page and then a block by binary searches over pointers, five times for each vote, and made
seven objects for a block. `BenchmarkVotes` took 8.7 µs and 11 allocations for a vote. With a flat list of starts,
one object for a block, and pages encoded when they are folded, it takes 5.1 µs and 5. The first figure is from a
busier machine, so the allocations are the safer measure. With 40,000 agents it is 12 µs, nearly all of it cache misses.
A ledger of flat arrays with no generated structs would be the next step.

The fuzzer in `internal/pool/chaos_test.go` checks after every step that each shard is in exactly one gap, task or
settled block. It found that work on a sealed job never ended if the job's votes were dropped in mid-recheck.
