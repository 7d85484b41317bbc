# Small pools waited or failed

**Found by** earlier work ([noisy-fleets](../noisy-fleets.md)), which left seed 4 out of a test for it.

**How it showed.** Three noisy machines failed 6 first jobs in 311. One slip stopped a `strict` job of three owners, and so did a catch in any other job. After a ban among three, `check-seal` said for ever to ask again later.

**Cause.** A vote was final, so once all had voted without a winner, only a new owner could help. A probation needed an accepted block, which a `strict` job of three cannot have while one is caught. And no closing can end a recheck.

**What failed.** We first had such a block run again with its old votes void (a6b117c). [Three fast liars then sealed their answer against a vouched machine](rerun-erases-vouched-dissent.md), and it was undone.

**Fix.**

- A rerun voids nothing. Each voter is drawn once more, and if it then gives another answer, that replaces its own vote. A worker that has served its probation may cast a void vote again. A leader tries three reruns, in pools of up to four owners.
- In a `strict` job, a probation can be served on a block where two owners agree and nobody dissents.

**Cost.** A lasting fault among three costs a `strict` job four times the runs before it waits. A worker that takes a vote back is not caught for it.
Three machines that are wrong on one run in five now often end a job rightly, so the test that wants a failure has one in two.

**Later leads** came from the tester of these fixes.

- A worker that was wrong again on probation rested for 600 s, even if a `strict` job of three waited for it. While a `strict` or vouched job waits for it, those rests now grow from 1 s, and `status` counts the agents on probation (`relapse-in-strict-job.txt`).
- A ban that was lifted under the rules of 0.4.0 left its blocks waiting after the rules had risen, until another leader came. They are now counted again (`unban-before-upgrade.txt`).
- Owners whose machines are too small for a job still count as its pool. We kept that, since two large liars would otherwise win among any number of small owners.

**The recheck after a ban that leaves two owners** took two tries. We first let those two settle it, if nobody had ever dissented (8ca8ac5e).
`TestNeitherDeletionNorAnEarlierExportOrReportHidesADispute` then failed, and rightly: three liars sealed a job, one was banned, and `check-seal` no longer showed any doubt.
We undid that, and argued that no rule could do better, since three sound machines and three that are wrong alike leave the same votes.

A second reader, a model, rejected that proof. It shows that the *doubt* cannot end, and not that the *recheck* cannot. From version 6 of the rules the two are kept apart (`ledger/closing.go`):

- Once all who are left have upheld a block, it gets [a waiver](extension-lets-two-owners-end-a-recheck.md), whether or not a job waits for it. That ends the recheck, and settles nothing.
- `check-seal` counts such shards as `doubted`, under the pool's signature, and says what would lift the doubt. An earlier client gets them as `rechecking`, so nothing is hidden from it.
- The next owner who joins runs the block, which lifts the doubt or leads to a dispute.

So no job is sealed while its source's recheck goes on, and the manual promises that again. That protects no more than before: a job can still be sealed on a source that is in doubt, and then shares the doubt.
We tried making such jobs wait. Two owners could then never seal an extension or a reader, and the wait buys no safety, since the same two settle the later job's own blocks. A job that rests on a `strict` one does wait for three.
The cost is one entry of the log for each such block, and a task in the leader's memory until a third owner comes.

Three waits remain, as the manual says. A `strict` job with a lasting fault among three lacks a quorum. A vouched job's recheck needs a vouched machine. A sealed job's trial of engines waits up to three days for owners who are away, if a larger pool has shrunk.

**Tests.** `TestARecheckAmongTwoOwnersEndsInADoubtThatAThirdLifts`, `rerun.txt`, `rerun-keeps-dissent.txt`, `strict-after-a-catch.txt`, `recheck-in-small-pool.txt`, and `TestATinyNoisyPoolEndsItsFirstJob` with seed 4.
