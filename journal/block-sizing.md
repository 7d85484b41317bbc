# Block sizing

Since changed: the dispatcher's policy was written again, as [the-real-fleet](the-real-fleet.md) tells. [short-shards](short-shards.md) adds a least size.

## The problem

A block of n shards costs the coordinators one nth as much. But it is also n times as long to run again, to confirm
on a slow machine, and to wait for at the end.

## The design

A block's size is the least of these, rounded down to a power of two:

- what an agent of half the median speed would finish in a sixth of the job's remaining time, since its confirmer is not known yet;
- four shards, or one second of work if that is more, and less for an agent slower than the median;
- one shard for a novice, since trust is earned by the block and a novice's block takes three runs;
- one more than the shards timed so far for each slot, since the first times to come in are those of the cheapest shards;
- what keeps a growing `concat` value within one log entry.

## The rivals

The quick run in the simulator, means of five seeds (`tidelab sim stretch quick --block-shards N`):

| Largest block | Warm | Worst | Screening | Messages in the warm job |
|---|---|---|---|---|
| 1 | 2.101 | 2.116 | 1.232 | 404,000 |
| 2 | 2.126 | 2.181 | 1.199 | 300,000 |
| **4** | 2.127 | 2.166 | 1.190 | 240,000 |
| 16 | 2.125 | 2.175 | 1.195 | 225,000 |

Single shards are 1% faster on a leader that never tires, which the simulator's is and a real one is not. Blocks of
four save two fifths of the messages. Larger ones change little here, because a job of 50 shards an agent is never far
enough from its end to use them. On a longer job they would save more, but a liar caught in the last moments has all
its blocks run again, and the job waits for the longest.

| A first vote may take this share of the remaining time (6 seeds, no liars) | Warm | Screening |
|---|---|---|
| an eighth | 2.115 | 1.353 |
| 0.22 | 2.116 | 1.277 |

We had expected this share to matter at `standard`, and it matters at `screening`. There slow agents have no
confirmations to fall back on, so a strict share leaves them idle for the last quarter of the job. It is now a sixth,
and twice that at `screening`. A quarter for all jobs took one cold job to 3.9.
