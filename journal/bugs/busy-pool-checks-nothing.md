# Busy pool checks nothing

**Found by** a reviewer, a model, in reading [an earlier record](../third-votes.md).

**How it showed.** A pool that is never idle never checks its sealed jobs, so a wrong seal on two votes stays undisputed.

**Cause.** Checks are no leases, and wait until neither the fleet nor the leader has been busy for 30 s.

**Fix** (`dispatch/checkshare.go`). Once checks have been left for ten minutes, each second of the jobs' work earns half a second for third votes, and a sixth for the second engine.
That credit makes the checks that have waited longest *firm*: they queue among their agent's leases, and none cancels them. The draw is as before, so the odds are too. Each kind has its own line and room.
A new leader counts the ten minutes from the seals that it finds unchecked. At first it began them again, which a tester, a model, showed.

| Option | Why, or why not |
|---|---|
| An eighth of the fleet, as rechecks have | A pair takes two runs and is owed one. The newest jobs go first, so older ones would never be checked. |
| One share for both kinds | A small job's sample costs more than the job, and would crowd out third votes. |
| Credit for each agent | Small machines are drawn nearly as often as large ones, and would set the pace. |
| Credit for whichever check is looked at next | Built. Two jobs of eight still had a block left over an hour after their seals. |
| Keep the agent that was drawn before the wait | Built. Under churn most had gone, and the sample stood still. |
| Earn credit by the leader's own estimates | Built. In four hours they drifted to a fifth of the ledger's, by which checks are priced. |
| **A share for each kind, in order of waiting, with a fresh draw** | It keeps up. |

**Cost.** Jobs on a pool that is never idle keep at least 60% of the fleet. On 40 simulated machines, jobs of 3,000 shards followed each other at 38 minutes, where the first took 29. No forecast knows of a firm check, so a lease behind one can seem late.

**Later fixes.** The samples of small jobs [fell behind](sample-can-fall-short.md), and a small group's checks [took more than their share](checks-can-swamp-a-group.md).

**Test.** `TestAPoolThatIsNeverIdleGivesThirdVotes`, `TestThirdVotesKeepUpWithAPoolThatIsNeverIdle` and `TestAPoolThatIsNeverIdleFindsAMiscompile`.
