# One fixed tree, cut into blocks

## The problem

A result's hash must not depend on which agents ran which shards, or when. But f64 addition is not associative.
We summed 100,000 log-normal values (σ = 2) in Python to see how much that matters:

| Order of addition | Distinct sums | Worst distance from the exact sum |
|---|---|---|
| as they arrive, in 100 random orders | 85 | 150 units in the last place |
| within blocks and then across, for 10 block sizes | 9 | not measured |
| one by one in shard order | 1 | 35 units |
| a fixed binary tree | 1 | 0 units |

## Options

| Option | For | Against |
|---|---|---|
| Add in shard order | simplest | An agent cannot fold anything, so the pool must take and vote on every shard's output. |
| Put the block size in the contract | agents fold | The pool could not size blocks by speed, or shrink them at the end, and that decides stretch. |
| Exact f64 sums | any order works | An accumulator has over 2,000 bits, for each of 682 columns. Not built. |
| **A tree that depends only on the shard count** | any aligned run of 2^l shards is a node, so any cut gives the same bits | Blocks must be aligned powers of two. |

We took the tree, split as a Merkle log is. The first n shards of a job share their whole subtrees with any longer job,
which gives extension, provisional outputs and sampling with no more design.

Ties in `top` go to the lower shard, yet rows carry no shard index: a left subtree always has the lower shards, so a stable merge is enough.

## The subtrees that are kept

A sealed job keeps up to 4,096 equal subtrees and its ragged edge, and fewer if values are wide, for a budget of 64 MiB.
The first rule took 30 from the budget's count, to leave room for the edge. Writing the test vectors showed what that does to
wide jobs: 1,000 shards of 250,000 cells kept 7 subtrees, three of which held 77% of the work. Such a replay could
hardly be split or sampled. Now the 30 comes off the 4,096 only, and that job keeps 32.

## Running on one machine

`run` cuts blocks by the clock, aiming at 200 ms each, and folds them in order. Folding in order also finds the lowest failing
shard. Finished blocks that wait behind a slow one are capped at 128 MiB.

2,000,000 near-empty shards took 5.5 s on 32 cores, which kept only about 11 of them busy. All runs shared the machine with other work (load 12 to 18).

| Guess | Three alternating runs, before and after | Verdict |
|---|---|---|
| All cores contend for one context's lock | 7.7, 5.7, 5.9 s; 6.2, 5.4, 5.7 s | Wrong: the sandbox never takes that lock. Reverted. |
| The heap is so small that Go collects all the time (443 times in 7 s) | 6.2, 5.6, 5.5 s; 3.2, 2.7, 2.5 s | Right. 2 MiB of untouched ballast for each core, at about 70 MB more memory. |

`GOGC=3000` gave the same gain (3.0 s, one run), but would multiply the memory of a job with a 200 MB input.

Time alone was not enough to size blocks. A `concat` grows with its block, and a job that passed its limit peaked at 1.4 GB on 4 cores.
With blocks also held to 8 MiB it peaks at 0.7 GB, and at 1.3 GB on 32.
