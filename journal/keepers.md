# Two servers compute every sum, and values leave the leader

## The problem

Votes fix the hash of each block's value. From there on, release 0.3.0 believed one process. We flipped one bit of one value after the leader had
checked its hash, and the pool signed a wrong result. No other coordinator ever added anything up, and `audit` finds such a page once in a hundred times.

The same design made the leader the only worker. A job with a result of 5 KB put 5 GB in every store and snapshot. On `field-maps`, 14% of the job was accepted after 300 s.

## Who checks the leader

| Option | Why, or why not |
|---|---|
| A follower adds up the logged values again before the seal | Not built. It does nothing for maps, whose values are deleted once they are merged. |
| Every coordinator adds up as it applies the log | Not built. It is three times the work, on the one goroutine that has no time to spare. |
| Each page has keepers that are named in the log, and hold its values | Not built. It needs a second kind of membership, with its own repair, removal and backup. |
| **Keepers that remember nothing. The leader gives each task to any two, and the ledger checks both words.** | Chosen (commit f475837). |

A keeper without state can die at any time, needs no entry in the log, and a third can redo any task. It replaced three combiners: of pages, of merges and gatherings, and of the root.
The price is that added keepers lend processors and links, but no disks.

Comparing two outcomes in the leader is not enough, since a bit can flip after the comparison. So a keeper's *word* is a hash of its inputs' hashes and its output's,
and every ledger works it out again from its own records. Stored sums have their hashes in the ledger too, and the next two keepers check them. That one rule covers
a flip while a sum is packed, stored or logged: the piece counts as lost, and is made again.

We weighed having both keepers pack their sums, and comparing those bytes. It saves a hash. But two releases of the compressor may differ, and an upgrade would then look like faulty memory.
For the same reason keepers do not sign: their keys differ while the pool's keys are replaced. They agree on the seal's text, the leader signs it, and each ledger verifies that.

The root was kept half added up in the leader's memory. It is now one task of at most 64 MiB. To find an overflow early, the first pages are tried each time that they have doubled.

The simulator flips bits at nine stages. Its first sweeps found two wrong seals. In one, two servers flipped the very same bit of the same value, which no vote of two can survive.
In the other the pool still ran version 2 of the rules, whose commands have no room for hashes. Both are stated limits, and the simulator now plants neither.

## Small values

| Option | Why, or why not |
|---|---|
| All in the log (0.3.0) | Each coordinator writes each at least twice, and every snapshot has them. But it is the quickest way for a small job. |
| In the log, but merged early and deleted | 0.3.0 does this when room is short. The store still has all that is in flight. A `field` job that went over to it half way had the followers write 11.7 GB each, and the leader 8.4 GB. |
| **The log for a job's first 8 MiB, and then batches on two of three disks** | Chosen (commit 6f23042). On `field`, the followers wrote 7.9 GB each, and the leader 3.3 GB. What all three write beside the values is votes. |

With the votes' smaller stored form, we measured `tidelab bench field --agents 4000 --shards 500000 --faster 4` on one machine, once for each release. The coordinators of 0.3.0 wrote 2.5 GB each.
These wrote 0.53, 1.49 and 1.47 GB, which is 46%. Two copies of the values are 2.0 GB of that. At 200,000 shards and the true pace it was 55%, since what is written
by the clock then weighs more. Folding small values early would lower a disk's peak, but not these bytes: each must be on two disks before its block is accepted.

So there are still two ways for a small value, and they are a real trade-off: a batch costs a file, three syncs and a wait.
The log is also what a batch falls back on, so no trouble with objects can stop votes.

Two guesses were wrong.

- **That a read for each value would do.** Nearly all of a large job's pages become ready in its last ten seconds, and each of a page's values is in another batch.
  A value then took 130 µs, and the seal came 12.4 s after the last vote. Batches are now in the order of their shards, and a task reads its pages' values together. The seal then took 0.23 s.
- **That the rule for scarce room could stay.** `field` stores 4.2 GB, which on disks of 8 GiB counted as scarce. Merging pairs of 2 KB values into files then added to the disk,
  since a batch is freed only with its last value. A job whose remaining values will fit is now left alone.

## Large values

Gateways keep the pieces, and ship them to the keepers that the leader names (commit 5d5fb3e). The leader still decides when each value is fetched, so its states for an upload remain.
Keepers cannot fetch from gateways, which nobody dials. And a gateway cannot choose the keepers in advance, since a disagreement needs a third.

One keeper needs 0.5 ms to unpack a map of 2 MB, 1.3 ms to hash it and about 0.3 ms to add it. Two make a floor of 4.2 ms a map. `go test ./internal/keeper -bench Maps` gives 3.3 ms for each, on a busy machine.

These runs are `field-maps` on separate machines, with three coordinators of 8 cores and six keepers of 4.

| Change | What it gained by itself |
|---|---|
| Keepers, and parcels at the gateways | About 170 maps a second in a new pool, against 100. The leader's lock was always held. |
| Looking at a group's blocks without copying its page's list, booking room by recent sizes, and groups of sixteen (not timed apart) | 1,150 a second in a warm pool. Then the disks were the limit, at about 300 MB/s each. |
| Merges that start while others are under way, and coordinators that take turns at being spared | No more speed. Objects stayed under 2 GB, where they had passed 5 GB. |
| Groups that grow with each block's size | Worse. Neighbours of different sizes then belong to different groups. |
| Counting only one holder of a block | Simulated, 2,800 objects for 15,000 maps in place of 6,900 |
| Letting a group's last value join the round that is under way | Simulated, 2,400 with both, and 6,600 alone |

The last two took longest to find. Gatherings had five values where they should have had sixteen, and we first blamed agents that held too much, the cap on uploads, and slow links.
The cause was that a block with a spare vote has two holders, and the second stood between its block and the next.

With all of that, a new pool's job took a stretch of 5.58, where the simulator gives 3.3 for sums. The servers spent about 19 ms on a map, votes included, which is 4.6 times the floor.
Each disk took 16.5 GB, where two had taken 41 GB. But the pool took only 900 maps a second, with the leader's lock held 93% of the time: 32% to review uploads,
21% to plan merges, and 18% to digest pages of 8,192 blocks. [A new design](held-values.md) mended that.

Gateways had always dropped the size that an agent states for a large value. With that mended, blocks would have grown to 28 maps, and the simulated stretch from 2.5 to 3.3.
So large values have a budget of their own, which grows with the keepers' cores.

## Choosing a store, and deleting from it

Whole jobs took about as long with a bucket as on the disks. On one very busy machine, a pool's second job of `tidelab bench maps --agents 300 --faster 3 --shards 6000` took 103 and 86 s on the disks,
and 95 and 91 s with a bucket, on the same two seeds. Three coordinators on one disk put 175 MB/s of 600 kB objects, each synced three times. A SeaweedFS 4.18 there took 345 MB/s, for one copy.

Deleting needs no clock: the comment on package `objects` explains its stamps. `objects.Stranded` is the one rule for whether a coordinator may leave, in the product and in the simulator.

## What is left

- Only coordinators' disks store values, so storing does not grow with added keepers.
- Small values stay until their job ends, so `field` has 4 GiB of objects at its peak.
- Each job of small values asks by itself whether its rest will fit, and a submission books no room for its result. So on disks of 700 MiB, two jobs were accepted that then waited for an operator to make room.
- A job of maps ends faster than the servers can take it: see [held values](held-values.md#why-that-is-not-yet-the-stretch-of-sums).

## The rules in detail

These are the details behind [the manual](../docs/bulk-data.md#how-a-value-travels), as of release 0.8.0.

**A small value**, of up to 64 KiB, comes with its vote, and stays until its job ends. A job's first 8 MiB go through the log. After that, a vote waits up to 0.25 s
while its value is put in a *batch*, which is one object with many values. While the pool gets over 2 MiB of small values a second, batches start after a job's first 256 KiB, and a vote may wait for 1 s. The log is also used for values that are tiny or come slowly, if no batch can be put, and in a pool with a bucket.

**A large value** takes these steps:

1. Votes carry only its hash. The agent whose vote decides the block keeps the value.
2. While the pool decides more than 32 such shards a second, it stays there until its group of 8 shards is decided. A job that is far from its end has groups of up to 32.
3. The leader asks for it, compressed. An agent that loses its connection goes on from where it was.
4. The agent's gateway sends it to two keepers, who check it and add it to its neighbours. Only their sum is stored. A gateway sends for eight sums at a time, and each may take any time while 8 KiB come in every 20 s.
5. Stored neighbours are added up in turn, and deleted. Their hashes and votes stay, so a recheck needs no value.

| If | Then |
|---|---|
| The agent leaves, or has not sent the value after 15 s, or is silent for 3 s at the job's end | Anybody runs the block once more. Its hash is known, so that run needs no trust. |
| The first agent is still sending by then | It goes on. The second stops after some seconds unless it is over twice as fast, so machines that share a slow link send each value about once. |
| A gateway takes over 15 s, and a second for each MiB, to pass values on | Another keeper is tried. If that is no better, and agents use a faster gateway too, those blocks are run once more. |
| A keeper makes no progress | Another gets its task, within three minutes. |

A keeper that was overruled is asked last for ten minutes. So is one that a gateway cannot reach, and for sums of small values a coordinator that lags behind the log. The sums of a job that release 0.3.0 left unfinished are made again.

A small job of light, short shards has at least 16 pages, of up to 64 shards each. Its blocks fill them only if the pool is busy. A page of one block is that block's value, which is stored once (`pool/ledger/inpage.go`).
