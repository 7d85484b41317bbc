# Sweeps of 10,000 variants

## The problem

A sweep took one request and one log entry for each variant. It could break off halfway, and its first variants ran ahead of the rest. Every look at it walked its jobs, and asked a follower about each. So the limit was 500.

## One entry

| Option | Why, or why not |
|---|---|
| Several entries that each make some jobs | Not built. All or nothing would need jobs that exist and may not run, and a way to take them back after a refusal or a leader's death. |
| Several entries that store the variants, and a last one that makes them | Not built. The last entry is as slow as a single one, and half-sent sweeps would need clearing away. |
| **One entry, with each different job once and each variant's own arguments** | Chosen. A variant takes tens of bytes, so 10,000 fit in an entry. The ledger checks all before it makes any. |

An entry has at most 4 MiB. Thousands of variants that each have their own input file do not fit, and the client then submits them one by one, as it does for an older pool. A refused sweep leaves its empty set behind, as it did before.

Variants are counted apart from an analyst's other jobs, so that one sweep does not use up the limit of 1,000. One whose order has over 8 KiB counts as an ordinary job, since a small request could otherwise fill gigabytes.

## Totals

A set keeps its totals in memory, and each command replaces the parts of the jobs that it has changed. A change of the set's own record drops them, since it may change which jobs are current. That one rule made it needless to keep anything for each place.
A follower confirms one sum of the totals, in place of a gist for each job. If it differs, the leader asks about each job to find which. A follower that had no totals at that entry cannot tell, and has them from then on.

I did not store the totals. They would have become part of the rules, and of every comparison of states.

## Figures

These are single runs on five shared cores, which held the pool, the fleet and the command.

| `BenchmarkASweepOfTenThousand`, the ledger alone | ms |
|---|---|
| Submit | 146 |
| Its row: the first time, and later | 19 and 0.004 |
| Pause; cancel | 17; 62 |

Its deletion took 1,260 ms at first, since each variant looked at all others for one that ran. Half of a stop on a real store went on seeking each variant's readers there.

| Command, with three coordinators and 40 agents | Seconds |
|---|---|
| `sweep submit` of 10,000 variants of 1,000 shards, and its repeat | 1.4 and 1.3 |
| `status`, and with `--json`, which lists every variant | 0.07 and 0.6 to 1.3 |
| `job list` | 0.15 |
| `sweep table` while they run | 6.1 |
| `sweep stop --shards 1` | 2.9 |
| `wait`, while most of those 10,000 shards are run and all are sealed | 19 |
| `sweep table --wait` of the sealed sweep | 15 |
| `export` of one variant | 0.06 |
| `job delete` | 1.2 |

That stop still sought readers in the store, and took the ledger 0.9 s.

## What is left

- A submission, a stop and a deletion are each one entry, and the pool takes no votes meanwhile.
- A table asks for each variant's outputs by itself, and one token may make 2,000 requests a second.
- The time left takes a look at each running variant, once in two seconds.
- A set that nobody has asked for in 20 s is read from the store again with all its jobs. So the first list with many large, old sweeps is slow.
- An analyst with whom only some jobs are shared still costs a walk.
