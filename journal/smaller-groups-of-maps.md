# Why maps took longer than sums

## The problem

On separate machines, `field-maps` took a stretch of 4.39 at 2.78 runs a shard, and accepted almost nothing for its first 35 s. A warm job of sums takes about 2.28 runs.
A map waited with its voter until all 32 of its group were decided, and cost the coordinators 15 ms.

## The simulator could not see it

It gave 2.71 and 2.80 for maps, and no gain from fetching each at once. Its servers took no time. And its maps are scaled down, so the keepers' budget of bytes never made its blocks grow.
With `--map-rate 1600` it now has servers in the proportions of that run: gateways that pass on 1,600 maps a second, and 24 cores that take 5.5 ms for each map that they read and 10 ms for each sum that they store.

The figures below are from a trial build of that model. It had maps of a hundredth of their size, with the leader's limits in bytes scaled to match, and the dispatcher of commit 6bd92a14 in an earlier form.

## The extra runs are not the maps'

We guessed at holders that were too slow, whose blocks are run again. Those were under 0.5% of the shards. We also guessed at the shorter patience for a block of maps, and doubling it changed nothing.

The jobs with extra runs had all spent their [risk budget](../docs/trust.md#the-risk-budget) on liars that were still trusted, and took three votes from then on. At full size, jobs that kept their whole budget took 2.27 to 2.31 runs.
Those with 10 or less of their 51 left took 2.42 to 3.07. The same fleet's second job of sums took 2.79. In four such series it happened to every first and second job, and to one of twelve later ones. The measured job was the only one after its pool's first, so this very probably explains it.

## Groups

These are the third to fifth jobs of two seeds, at a quarter of the fleet, the job and the servers. Rows with fewer than six jobs were read before their last had ended.

| Shards in a group | Jobs | Stretch: median; worst | Objects written | Keepers' ms a shard | Peak GiB |
|---|---|---|---|---|---|
| 32 (before, commit 2c0a983e) | 6 | 3.01; 3.23 | 2,900 | 4.4 | 0.5 |
| **8** (commit 8afddb75) | 6 | 2.70; 2.85 | 8,100 | 6.0 | 0.9 |
| 4 | 6 | 2.76; 2.93 | 15,900 | 8.4 | 1.3 |
| 1, so that nothing waits | 4 | 2.70; 2.72 | 38,200 | 15.3 | 2.3 |
| 4, with half of the keepers' budget, and so larger blocks | 4 | 3.08; 3.46 | 15,900 | 7.2 | 1.9 |
| 4, with blocks of one shard | 5 | 3.04; 3.16 | 14,600 | 10.0 | 0.9 |

So groups of 8 gain all that no waiting does, for a fifth of the objects. Waiting costs time only if the servers cannot catch up before the job ends.
So a job still has groups of 16 or 32 while each slot has as many shards left to run, and a long job writes little more than before.

At full size, with one seed:

| | Third to fifth jobs | Objects written | Peak GiB |
|---|---|---|---|
| Groups of 32 | 3.08, 3.02, 3.01 | 10,100 | 1.6 |
| Groups of 8 | 3.00, 2.85, 2.78 | 30,900 | 2.2 |
| **And merges of 16 sums, not 4** (commit 123d6a41) | 2.77, 3.31, 2.77 | 26,600 | 2.8 |

The 3.31 had spent its budget. Larger merges save 14% of the objects, for a higher peak, and gain no time.

On commit 3a99b464, `tidelab sim stretch field --agents 1000 --speed-up 10 --maps 8 --map-rate 400 --seeds 2` gives a warm stretch of 2.76, and 2.96 for the worst of the six jobs.

## Real processes

One machine of 32 cores ran `tidelab bench field-maps --agents 300 --faster 6 --shards 15000 --jobs 2` on the two commits in turn. Every result equalled its replay. These are the second jobs, but the bytes are of both.

| | Stretch | Coordinators' ms a map | GiB written by each | A gateway's memory, MiB | Objects at their peak, MiB |
|---|---|---|---|---|---|
| 2c0a983e | 6.31, 5.67, 4.17 | 21.9, 18.3, 13.2 | 2.9, 2.2, 1.9 | 774, 806, 876 | 346, 417, 237 |
| 123d6a41 | 5.40, 4.06, 3.94 | 17.9, 15.7, 15.2 | 2.7, 2.6, 2.5 | 493, 632, 663 | 562, 717, 746 |

That shows no gain in time. The fleet itself took 17 to 22 cores, and the machine had other tenants, whose load fell from each run to the next. It does show twice the peak of objects, about a fifth more writing, and less memory in the gateways.

## A map still costs 15 ms

On four cores, a small job cost the coordinators 14 ms a map. Of that, SHA-256 was 29%, system calls 19%, adding 8%, packing 5% and unpacking 5%. The log and the votes were 7% each.
Only about half of the hashing is of the maps themselves. The rest is of the sums, which are hashed when they are made, stored and read again. So the cost follows the number of objects, and pulls against smaller groups.

| Try | What came of it |
|---|---|
| Decoding and adding four numbers at a time | 2.56, 2.95 and 2.82 ms a map in `BenchmarkMaps`, against 2.72, 2.90 and 2.88. Dropped. |
| Smaller windows for the compressor | Unpacking took 0.8 to 1.1 ms, against 0.6. The library writes a run of zeros byte by byte. |

Hashing two maps at once in one core's pipeline might save 1 ms. It needs assembly of our own in the one check that guards a seal, so we did not try it.
