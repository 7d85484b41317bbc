# Small pools waited or failed

**Found by** earlier work ([noisy-fleets](noisy-fleets.md)), which left seed 4 out of a test for it.

**How it showed.** Three noisy machines failed 6 first jobs in 311. One slip stopped a `strict` job of three owners, and so did a catch in any other job. After a ban among three, `check-seal` said for ever to ask again later.

**Cause.** A vote was final, so once all had voted without a winner, only a new owner could help. A probation needed an accepted block, which a `strict` job of three cannot have while one is caught. And no closing can end a recheck.

**What failed.** We first had such a block run again with its old votes void (a6b117c). [Three fast liars then sealed their answer against a vouched machine](bug-rerun-erases-vouched-dissent.md), and it was undone.

**Fix.**

- A rerun voids nothing. Each voter is drawn once more, and if it then gives another answer, that replaces its own vote. A worker that has served its probation may cast a void vote again. A leader tries three reruns, in pools of up to four owners.
- In a `strict` job, a probation can be served on a block where two owners agree and nobody dissents.

**Cost.** A lasting fault among three costs a `strict` job four times the runs before it waits. A worker that takes a vote back is not caught for it.
Three machines that are wrong on one run in five now often end a job rightly, so the test that wants a failure has one in two.

**Later leads** came from the tester of these fixes.

- A worker that was wrong again on probation rested for 600 s, even if a `strict` job of three waited for it. While a `strict` or vouched job waits for it, those rests now grow from 1 s, and `status` counts the agents on probation (`relapse-in-strict-job.txt`).
- A ban that was lifted under the rules of 0.4.0 left its blocks waiting after the rules had risen, until another leader came. They are now counted again (`unban-before-upgrade.txt`).
- Owners whose machines are too small for a job still count as its pool. We kept that, since two large liars would otherwise win among any number of small owners.

**What stays open** is a recheck after a ban that leaves two owners. We let those two end it, if nobody had ever dissented, and had it begin again when an owner joined (8ca8ac5e).
`TestNeitherDeletionNorAnEarlierExportOrReportHidesADispute` then failed, and rightly: three liars sealed a job, one was banned, and `check-seal` no longer showed any doubt. To wait is the lesser bug, so we undid that.
No rule on the votes alone can do both. Three sound machines and three that are wrong alike leave the same votes, and the same ban. So whatever ends the doubt of the first pool ends that of the second. An operator who knows more can vouch for one of the two machines, which ends the recheck of a `standard` job.
An operator's replay could end it too, but a command for that would add nothing. Any machine that can replay the job can join as the third owner, which ends every recheck.
A sealed job's trial of engines waits likewise for a fifth owner, if a larger pool has shrunk. In three simulated pools whose owners had been replaced, each wrong seal stayed in doubt, and was disputed once more owners had joined.
Jobs that rest on such a recheck [no longer wait for it](bug-extension-lets-two-owners-end-a-recheck.md), unless it is `strict` or vouched.
We tried making them wait again, which is the simpler promise. Two owners could then never seal an extension or a reader, and `TestTwoOwnersBuildOnAJobWithMoreBlocksInDoubtThanALeaderTakesOnAtOnce` and three transcripts failed.
The wait buys no safety within what such a pool withstands. The same two owners settle the later job's own blocks, and if only one is wrong, both cannot have given a wrong answer. So we kept the exception, and both pages of the manual state it.
`TestKnownBug_small_pools_wait_or_fail` shows it. A `strict` job with a lasting fault among three waits too, as the manual says, since it lacks a quorum.

**Tests.** `rerun.txt`, `rerun-keeps-dissent.txt`, `strict-after-a-catch.txt`, `recheck-in-small-pool.txt`, and `TestATinyNoisyPoolEndsItsFirstJob` with seed 4.
