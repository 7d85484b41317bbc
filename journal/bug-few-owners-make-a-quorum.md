# Few owners could make a quorum

Earlier work knew all three ways ([small-pools](small-pools.md), [owners-accounts](owners-accounts.md), [proof-of-votes](proof-of-votes.md)). One is narrowed, and the bug stays open.

**A pool that had shrunk** counted only the owners of the last ten minutes, so two liars won by outlasting the others. In a job with a budget they won at once, as a pair that was drawn from a fleet of two.
Owners now count for three days, which outlasts a weekend. While only four or fewer of a larger pool are connected, no block takes two votes. `shrunk-pool.txt` shows both.
Three transcripts of fault searches now enrol their last workers later, so that their first part is a small pool.

We first had owners count for ever. A model tester showed that a pool whose owners had run `leave` then waited for good. Its script wants a seal within a minute, and still fails: `leave` tells the pool nothing.
That is the cost. Two owners of such a pool wait three days, and three cannot outvote one of themselves, unless another owner comes or a machine is vouched for. `status` says so. A new leader starts the three days again.

**One `--owner-each` invitation** can fill a quorum. We had draws take its owners for one, unless they were most of the fleet, and reverted that.
A model tester showed on real processes that five liars then outvoted two honest labs of 50 machines in 5 jobs of 5, since each lab got one vote on a contested block. One laptop beside two labs also set their pace.
Another try must lift the rule on a contested block, and go by capacity. It could still not help against an invitation with most of the fleet, which must confirm itself.

**A gateway** that hides all but three liars makes a pool that looks exactly like an honest one at night. Waiting for some share of all who ever joined would stop every pool whose volunteers come and go.
Only a vouched vote ends these. `TestKnownBug_few_owners_make_a_quorum` shows the invitation.
