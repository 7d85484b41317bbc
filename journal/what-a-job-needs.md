# What a job still needs

Deletion, eviction and rechecks each had their own test of what a job must keep, and six bugs lay between them. `ledger/needs.go` now answers for all of them, and for backups and restores.

## Keep, or refuse

| A command would cost another job | Choice | Why not the other |
|---|---|---|
| the votes or files of a source | Keep them | The source's analyst need not know who reads it. |
| the sums of its base | Refuse | That was so for every other open extension. |
| its source's seal, in the same analyst's job | Refuse | Nobody can ask a deleted or cancelled job to seal. |
| the same, in a colleague's job | Fail it, and keep its first shards | A refusal would let any reader keep an analyst from ending their own job. |

## The votes of screened jobs

These stay in one queue of 3,000 jobs or 3 million blocks. A job that leaves it keeps its outputs, and costs one more run of each shard if it is sealed. Two other rules were weighed, and neither was built:

- With a queue for each of 60 analysts, the bound would rise from 0.3 GB to 18 GB. Screened jobs pile up, so a pool would reach it.
- To take from the analyst who has most keeps the bound. But each analyst then holds 50 stale jobs, and a fresh sweep of 500 loses 450.

## The seeded test

`TestLives` sends random commands of every kind to two ledgers, one of which crashes and keeps little in memory. A seed takes under a second. `-lives N` runs more of them.
Under versions 4 and 5 of the rules, 120 such lives of 300 steps gave the same digests and the same stores as the ledger of 0.6.0.
