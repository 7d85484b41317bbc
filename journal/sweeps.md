# Sweeps and tables

## A sweep is labelled jobs

This was replaced by [a record in the ledger](sets-of-jobs.md). The labels remain only to find the jobs by.

| Option | Costs |
|---|---|
| One job whose kernel runs every variant | The kernel must be written for it, and no variant has a hash or an export of its own. |
| A sweep as a record in the ledger | A second kind of thing to list, share, delete, digest and migrate |
| The client extends all variants in rounds | The client must stay up, and each round pays for a tail and leaves 50 more jobs. |
| **Ordinary jobs, found by their labels** | Submitting and stopping take a request for each variant, so both must be safe to repeat. |

Anybody can share a job that has the same label, so a table takes the jobs of one analyst only.

## Variants take turns

A pool runs one analyst's equal jobs one after another. The first variant would be sealed before the last had begun, and an early stop would keep nothing.
So an order can ask to run abreast.

We first changed variant at every block. But an agent keeps few kernels loaded, and loads one for each contract. With 50 variants of 2 ms shards, four agents accepted about 25 shards a second,
against 200 to 350 for a single job. Each variant now has the fleet for two seconds, or at first for as many shards as it has had so far. The same sweep then did 23,242 shards in 160 s, with
the variants between 256 and 512. These are single runs on an overloaded machine. Sharing a loaded kernel between contracts would make turns needless.

`sweep stop` goes by the slowest variant's count of finished shards, not by its first gap. Among 50 jobs, one nearly always has an early shard still out.

## Means and histograms are known by their names

A reader must know that three sums are a mean. A key in the job file would not reach an export, whose parts are fixed, and a new reducer would change the specification.
An output's name is in the contract already, so `.mean` and `.histogram` say it everywhere. A histogram's row also holds its range and a 1, and the sums give the range back.
So the kernel and the job file cannot disagree about it.

A sum of squares loses a small spread around a large mean. Merging by Welford's method would not, but that is no sum. So the reader never reports less spread than rounding could hide.

The helpers began in package `kernel`. The flood kernel, which calls none of them, then built to other bytes, and so it did with one trivial function added. That would change the contract
of every kernel that is rebuilt, so they have a package of their own.

Columns' names are the analyst's to choose and decide nothing, so a pool keeps them with a job's settings, and an export takes them from a job file.

## The losers' code

Commit e908506 changes variant at every block, and has the means and histograms in package `kernel`. The table's other three options were never committed.
