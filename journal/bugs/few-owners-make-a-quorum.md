# Few owners could make a quorum

Earlier work knew all three ways ([small-pools](../small-pools.md), [owners-accounts](../owners-accounts.md), [proof-of-votes](../proof-of-votes.md)). Two are narrowed, and the bug stays open.

**A pool that had shrunk** counted only the owners of the last ten minutes, so two liars won by outlasting the others. In a job with a budget they won at once, as a pair that was drawn from a fleet of two.
Owners now count for three days, which outlasts a weekend. While only four or fewer of a larger pool are connected, no block takes two votes. `shrunk-pool.txt` shows both.
Three transcripts of fault searches now enrol their last workers later, so that their first part is a small pool.

We first had owners count for ever. A model tester showed that a pool whose owners had run `leave` then waited for good. [`leave` now tells the pool](owners-who-left-count-for-ever.md).
If the others only vanish, two owners of such a pool wait three days, and three cannot outvote one of themselves, unless another owner comes or a machine is vouched for. `status` says so.

**One `--owner-each` invitation** can fill a quorum. We had draws take its owners for one, unless they were most of the fleet, and reverted that.
A model tester showed on real processes that five liars then outvoted two honest labs of 50 machines in 5 jobs of 5, since each lab got one vote on a contested block. One laptop beside two labs also set their pace.

The second try stayed. While an answer's votes are all from one invitation, its confirmers are drawn from outside it, and after that from everyone. So each lab keeps all its votes in a quarrel.
We counted wrong jobs of 40, on 200 machines of one class, where the plotters share an invitation and have eight times the usual capacity:

| Left out of the draws | Plotters are 5% | 10% | 20% | 30% | Stretch of ten servers on one invitation, beside 100 laptops |
|---|---|---|---|---|---|
| never | 2 | 7 | 14 | 26 | 6.1 |
| up to half of the capacity that is claimed | 0 | 0 | 14 | 26 | 6.1 |
| the same, with no machine counted as over four | 0 | 0 | 8 | 26 | 11.7 |

One machine can claim any size, so the first rule is easily evaded, and the second slows honest servers. The rule that we kept goes by an invitation's share of the draws, in which the largest twentieth of the machines count as no larger than the rest.
It stops at a quarter, so that a quarter of the draws remain when a class is left out too. Candidates for a pair cost up to a third more on one class, and up to twice as much beside a large one.
`TestASmallInvitationNeverFillsAQuorum` and `TestPlottersWhoShareAnInvitationWinNothing` show it, and `TestFiveLiarsDoNotOutvoteLabs` and `TestOneLaptopDoesNotSetThePace` guard against the first try's bugs.

**Two such invitations** could still give all three votes, since both confirmers could be from the second. Now, once a small invitation's vote is to be confirmed, each small one is asked only once, while others can be.
The leader remembers whom it has asked, since a machine that gives a block back keeps a good ticket. A new leader does not, and a quarrel lifted the rule, which [let them win](two-invitations-win-a-quarrel.md). We counted wrong jobs of 100, where the plotters are 10% of 200 machines:

| The plotters' invitations | One class, before | After | Eight classes, before | After |
|---|---|---|---|---|
| two | 13 | 0 | 15 | 5 |
| three | 7 | 5 | 16 | 12 |

Those five were won by two votes, which the risk budget bounds as for any two owners. The stretch beside four, five or eight labs stayed at 3.07. Three invitations are three owners, whom no quorum of three can keep out.
`TestPlottersWhoShareAnInvitationWinNothing` has two invitations too. The first version could strand a block whose only other class was in a lab that had been asked, which `TestALabThatHasBeenAskedMayStillGiveTheOnlyOtherClass` shows.

**A check from outside the invitation** was tried for 0.7.0: after the seal, each block was run once more outside its backers' invitation, however large. With 30% of the machines on it, 24 wrong jobs of 28 still stood, and with 60% all 40 did.
Two to three times as many honest machines were caught, so we undid it.

**Why no rule closes it.** Take a pool of one public invitation and three named owners. Whether its machines are 40,000 strangers or one person, every message is the same. A rule that lets the first pool work faster than those three can must seal what the second one says.

**A gateway** that hides all but three liars makes a pool that looks exactly like an honest one at night. Waiting for some share of all who ever joined would stop every pool whose volunteers come and go.
Only a vouched vote ends these. `TestKnownBug_few_owners_make_a_quorum` shows a large invitation.
