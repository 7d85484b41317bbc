# Tickets in place of logged leases

## The problem

After a fail-over, the new leader gets answers to leases that it never gave. It must not throw that work away. Nor
can it take an agent's word that it was drawn to confirm a block, since the trust rules rest on that.

## The options

| How a leader knows of a lease | Verdict |
|---|---|
| A log entry for each | Doubles the records, and puts a commit between a draw and its lease. Not built. |
| It does not, and runs the work again | Loses up to two blocks for each agent at every fail-over. Not built. |
| A signed ticket | Shows the agent what the lease is for. A signature check also costs about ten times all else that a vote does. |
| **A ticket under AES-GCM, with the pool's replicated secret** | Chosen. Making and opening one come to under a tenth of a vote's cost in the profile of `BenchmarkVotes`. |

The worker and the block are the associated data, so a ticket is good for that pair alone. The sealed text is the log
index at the draw, or a mark for a first vote or a hunt. So all tickets look alike, and none needs to expire: a late
answer counts, and the ledger keeps it to one vote for each worker and block.

## What tickets do not do

They say that a lease was given, not that it is still awaited. Two things depend on the second: the count of runs,
and a caught worker's probation. So the leader marks the one answer that it was waiting for. The first version marked
every repeat that came before the commit too. A caught worker could then have served its whole probation by sending
one right answer 500 times. `testdata/late-answers.txt` holds the right behaviour.

Nor do they carry how many agents a draw has looked at (see `the-draw.md`). A new leader counts afresh, so a
fail-over forgets the looks of the blocks then in flight. Plotters who could cause fail-overs would gain a little.
