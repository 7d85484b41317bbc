# A pair seals a bug of two classes

This bug is open. Every release with pairs has it.

**Found by** [counting wrong seals again](../colluders-recounted.md#shared-bugs).

**How it shows.** At `standard`, two trusted machines of different classes settle a block. If a share f of the fleet has one bug that is not tied to a class, a job is sealed wrong with a chance of up to f/2e.
That is 4 jobs in 10,000 for one machine in 500, and 18 in 1,000 for one in ten. The third vote after the seal disputes it, unless that machine has the bug too.

It shows more often than in 0.7.0 where shards are short and the leader is short of time: 9 to 14 jobs in 1,000 against 2, with one machine in ten. With ordinary shards and an idle leader the two releases had 17 and 14.

**Cause.** Two of those machines meet on a spoilt block, and none is outvoted on another, so no fault search begins. Larger blocks are not the cause, since the trial's blocks have one shard.
A leader of 0.7.0 that was short of time took its leases for late and moved them, and each move cost a third vote that no rule had asked for. This one no longer does, so its blocks have pairs as on any other pool.

**Why no rule ends it.** Until someone dissents, two wrong votes are the same to the pool as two right ones. So the risk goes with the share of blocks that rest on a pair, and falls only as third votes are bought.

| Rule | Why not |
|---|---|
| Three votes while the leader is short of time | It counts half as many votes again just when it cannot count those that it has. The risk of every other job stays. |
| A third vote on a sample of the blocks | The risk falls by about the share that is sampled, and so does the saving. |
| Three votes for jobs of up to a few thousand shards | That would pass this trial. But a job of any size has the same worst case. |
| Three votes always | That is `strict`, which an analyst can choose. To [wait for the checks](../../docs/trust.md#after-sealing) has the same effect. |

**Test.** `TestKnownBug_pair_seals_a_bug_of_two_classes`, in `internal/pool`, is expected to fail.
