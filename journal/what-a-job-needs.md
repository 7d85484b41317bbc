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

Memory has those of the newest 3,000 jobs or 3 million blocks. Older ones [stay on disk](bugs/screening-costs-anothers-votes.md).

## The seeded test

`TestLives` sends random commands of every kind to two ledgers, one of which crashes and keeps little in memory. A seed takes under a second. `-lives N` runs more of them.
Under versions 4 and 5 of the rules, 120 such lives of 300 steps gave the same digests and the same stores as the ledger of 0.6.0.
