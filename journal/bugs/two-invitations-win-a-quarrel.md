# Two invitations could win a quarrel

The docs said that two small `--owner-each` invitations never give three votes between them. But in the trial of `TestPlottersWhoShareAnInvitationWinNothing`, whose 40 seeds pass, they won 6 of 2,500 jobs.
Release 0.5.0 loses the same six: seeds 684, 694, 1388, 1440, 1689 and 2065.

**The cause.** This is shard 18 of seed 694:

| Log index | Voter | Answer | Then |
|---|---|---|---|
| 229 | first invitation | wrong | its invitation is left out |
| 240 | second invitation | wrong | both are left out |
| 1328 | a stranger | right | the block is contested, and needs four backers |
| 1345, 1349 | second invitation, twice | wrong | it is settled, and the stranger is caught |

The rule that asks each small invitation once was lifted in a quarrel, so that [honest labs keep their votes](five-liars-outvote-two-labs.md). The rule for one invitation had ended with the second vote.
So the honest vote, which the rule had forced, was what let the plotters back in. Seeds 684 and 1388 went the same way, with two dissents.
A new leader also asked both invitations again, though the log showed their votes.

**The options.**

- *Ask each invitation once, in a quarrel too.* Each honest lab then has one vote, and a few strangers get all later draws. That is the bug of the five liars, so we did not build it.
- *Leave out the two invitations that back the leading answer.* That is not enough. At one vote each, three machines are drawn at once, and all may be from the second invitation.
- *Have the count know invitations.* It would leave no gaps, but votes would have to carry each invitation's share of the draws, and closings would need a way round it. We did not build it.
- *Kept:* the second option, and each small invitation holds one unused ticket at a time. Both apply only while some answer rests on one or two small invitations. `trust/batches.go` says why that suffices.

**What it gains and costs.** The plotters have a tenth of 200 machines.

| | Before | After |
|---|---|---|
| They have two invitations: wrong jobs | 6 of 2,500 | 0 of 7,500, with the same seeds among them |
| They are strangers, and the honest are five labs: wrong jobs of 4,500, at 300 shards | 572 | 575 |
| Those of them with more than three votes on a wrong block | 26 | 37 |
| The mean time of those jobs | 14.6 s | 15.3 s |
| The same when nobody lies, in 600 jobs | 11.39 s | 11.38 s |

An honest answer from two labs looks just like the plotters', so strangers are drawn somewhat more in a quarrel. Their wins by three votes far outnumber those.

`TestTwoSmallInvitationsWinNoQuarrel` rests on no seed. It gives the plotters every draw that the rules allow, in 127 orders of drawing and voting, against up to two dissents. It fails on 0.5.0, and without either half of the rule.
`TestANewLeaderAsksNeitherOfTwoInvitationsThatHaveVoted` fails on 0.5.0 too.

## What is left

This is a rule of the draws, and the count still takes each machine for an owner. We found these gaps by reading, and the trial met none. They are part of [the open bug](few-owners-make-a-quorum.md).

- A new leader knows nothing of tickets whose holders do not report them.
- A machine that was given a block twice can vote with its older ticket, which does not count, and keep the newer.
- A vote that becomes void can leave an answer with fewer dissenters, or with only those two invitations behind it.
- If nobody else can be asked, they are.
