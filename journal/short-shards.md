# Short shards and large values

Since changed: a hard budget now binds all sizes of block. See [one-budget-of-votes](one-budget-of-votes.md).

This follows [a-busy-leader](a-busy-leader.md).

## The problem

With shards of 0.24 s, the `field` fleet makes 830,000 runs a second, and a leader counts about 50,000 votes. Release 0.3.0 took a stretch of 43 to 52 on separate machines.
Its blocks were sized only so as not to hold a job's end up, and a job of eleven shards a slot is always near its end. A busy leader could make them at most four shards, and needed six seconds to do so.

## The design (011c0ee)

A block has the larger of two sizes. One is the old one. The other holds the whole fleet to 30,000 votes a second, and counts each 4 KiB of values as a vote, so it also replaces the fixed eight shards for maps.
Agents below the mean capacity get less in proportion. A job is never cut into fewer than 1.5 blocks for each agent.

The hard part is the first second. Nothing is known of a job's cost, and the first answers are those of its cheapest shards. In `field` they suggest a tenth of the true cost.

- The rate of runs is scaled by the share of the job's scouts that are back, so a cost that is too low comes with a share that is as low.
- A block has at most 16 shards for each scout that is back for one that is out. That guards a job whose shards are nearly all empty.
- Until four scouts in five are back, a job cuts at most 60,000 blocks a second. `field` then needs 3 s to fill its slots, which costs it about 0.015.
- An agent holds fewer leases if they are large. With five leases of 16 shards, the first 25,000 agents would have taken the whole job.

## The options

`brisk` on 4,000 simulated agents, with a tenth of a leader that takes 23 µs a vote. Each is the mean of four seeds, but for the second.

| | Stretch | Votes a shard |
|---|---|---|
| Release 0.3.0 | 30.9 | 1.28 |
| The budget of votes, with 3 blocks an agent and 4 shards for each scout | 9.2 | 0.39 |
| and the slow start | 5.3 | 0.22 |
| *From there, each by itself:* 1.5 blocks an agent | 4.2 | 0.14 |
| 16 shards for each scout | 4.8 | 0.20 |
| Half as fast a start | 5.0 | 0.20 |
| The same size for all agents | 4.4 | 0.17 |
| The same, with 1.5 blocks an agent | 5.6 | 0.12 |
| No head start; or fewer leases in hand | 5.4; 5.2 | 0.22 |
| **1.5 blocks an agent, and 16 shards for each scout** | **4.1** | **0.16** |

With shards of 2 s the stretch went from 3.11 to 2.91. On 17 separate machines the first try of `brisk` gave 25.9 cold, 7.0, and then 5.09, 5.26 and 5.18.

## What failed

- **A slow start alone** would need to be far slower to help, and `field` pays for it.
- **Rounding sizes to the nearest power of two**, with the raw cost, gave `field` some blocks of two in its first seconds.
- **Taking the cost from the kernel's last job** was not built. One kernel's shards can hold one year or ten thousand.

## A new pool

That first job was slow because novices got single shards, and larger blocks waited until four agents in five were trusted. It took 2.4 million votes.
We had assumed that larger blocks for novices would slow the earning of trust, and so the later jobs. They do not: a leader that is not swamped confirms blocks sooner.

| A novice's block, on 4,000 simulated agents with their liars; medians of four seeds | First job | Second | Third to fifth |
|---|---|---|---|
| One shard | 25.3 | 5.4 | 4.7 |
| A quarter of the size that the budget asks for | 15.7 | 4.6 | 4.3 |
| Half of it | 10.8 | 4.7 | 4.3 |
| **All of it** | **6.3** | **5.1** | **4.3** |

## The losers' code

The sizes of release 0.3.0 are in 9ee8d5f, and a novice's single shard is in 011c0ee, until cf3d730. The other rows of both tables were trials that were never committed.
