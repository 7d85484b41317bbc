# Coordinators compare a sample of their state

## The problem

Raft makes logs equal, not states. A difference in the rules, a bug in loading a checkpoint or a flipped bit would stay hidden until that
coordinator led, and then it would answer clients from a state of its own. A ledger has up to 400,000 workers and 5 million blocks, and its
lock may be held for a few milliseconds.

## The options

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Hash the whole ledger | Several hundred megabytes under the lock. |
| Hash the store | Equal ledgers have different stores: where a page's patches are cut depends on when each member took its checkpoints. |
| Checkpoint at logged places, and chain the hash of the writes | Needs no knowledge of the records. But it rests on which records are marked dirty being the same after a restart, which nothing else needs, and each slip would rebuild a sound coordinator. |
| Keep a hash for each record, and update their sum | Exact, but each open page would be hashed whole each second, and every change to the ledger must remember to mark it. It would not see a flipped bit in a record at rest. |
| **Hash a sample that rotates** | Chosen. It keeps no state, so it is equal whenever the records are. It was not enough: see below. |

A sample misses a single wrong record until its turn comes: at 400,000 workers that is up to 391 busy seconds. A digest of such a ledger takes 2.1 ms (`BenchmarkDigest`).

## A wrong guess: the sample alone

The guess was that a difference in the rules soon touches many records. A leader whose trust streak was 11 was indeed found in 0.8 to 2.9 s, in the first three runs.
In the next it was not found in three minutes. Such a difference may touch only one flag in one vote of each worker. If that job is sealed before the sample comes by,
newer jobs keep thinning the sample out.

So the pool's record, which is in every digest, now has a running hash of what came of each count of a block. It costs a few multiplications a vote, needs no marks, and
survives a restart with its record. The sample still covers what no count touches, and memory that decays.

## Floats

Workers' speeds come from `math.Log2`, which rounds differently on arm64, where multiplications and additions are fused. Making that exact would not
have helped a pool that 0.2.0 had already run on mixed machines. No rule reads them, so the digest leaves out every floating-point field, by its type in the schema.
The same 6,000 votes, on amd64 and on arm64 under qemu, did give different speeds, and 40 equal digests.

## Who is wrong

Trusting the leader is simplest, and wrong when the leader is the odd one: it would have every follower rebuilt from its own state. So digests travel in the hellos,
and a member gives itself up only when a majority agrees on another. With two that differ and the third down, both go on. Stopping would be safer for answers,
but would turn one fault and one restart into an outage.

A rebuilt member with the same faulty program would be elected again, and answer until the next digest. Keeping it out of elections can leave a pool without a
leader, if it has the longest log. So it may win, but never serves, and hands over at once. After a second difference it stays out, or it would copy the store for ever.

## The losers' code

Commit eedc7e1 has the sample alone, without the running hash.

## What the sample has

The sample moves on each second, and always has a running hash of how each block was counted. It leaves out speeds and costs, which only steer the dispatcher, and has of a small sealed job's votes only who cast them. Stored values and files have hashes of their own.
