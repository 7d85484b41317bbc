# Colluders win

Earlier work measured this ([stakes](../stakes.md)), and named an untried step: limit the candidates for a full quorum. The bug stays open, with lower odds.

**Wins by three.** We tried these on one class, with 1,000 agents of which 4% collude, 250 jobs each on `field` and `full`. The stretch is that of 400 agents, over five seeds.

| Limit | Wrong jobs of 500 | Warm stretch on `quick`; `field` |
|---|---|---|
| none | 69 | 3.13; 2.56 |
| two candidates for each draw | 55 | 3.13; 2.54 |
| one for each draw | 54 | 3.15; 2.59 |
| three for each block, and then no draw unless a voter stops | 24 | 7.20; 2.92 |
| three, and then one draw in twice the usual time | 27 | 3.24; 2.63 |
| five, and then the same | 41 | not timed |
| **six, and then the same** | 50 | not timed |

A limit on each draw did little. We take it that a gambler who reports a short run makes every honest confirmer seem late, and so buys draw after draw.
Three was safest, but took a warm job of short shards from under 6 to a stretch of 9.9. Five took small jobs on a busy pool to 10.4 shard times at p99, past their test's limit of 10.
Six passes both. Its gain by itself is only about twice the noise of the count.
`TestAFullQuorumIsChosenAmongFewCandidates` shows the limit. It is the leader's rule, and no bound.

**Wins by two** are gone where the other classes have under 1.5% of the fleet: no block gets a stake there, so claiming another class gains nothing. On one class, 80 colluders in 40,000 now spoil about 0.02% of jobs, where it was 0.25%.
On mixed fleets it is 0.1 to 0.3%, and up to 0.5%, and an office with an accomplice still won 5 of 200, and 3 in a later count. Two trusted voters of different classes had to stay a quorum.
We counted eight classes again under the last rules, at ten times the colluders' share: 2 jobs of 200 were won by two votes and 5 by three, as before. That is a real risk of 0.13%.

**Why no vote among strangers reaches zero.** A colluder behaves as an honest machine does until it lies, so any draw that can pick an honest machine can pick it. A rule that ends with q voters is then beaten with a chance of at least about f^(q−1) for each gamble.
Only a voter who is known to be honest removes that, which is `vouched = true`, or a replay. So would a quorum of more owners than collude, but the pool cannot know that number, and 80 colluders would take 81 runs a shard.

This shows that the risk cannot be zero, and not that it cannot be lower. Three votes on every block, as at `strict`, would end the wins by two, and three candidates halved the wins by three. We left both out of `standard` for what they cost in runs and in time.

`TestKnownBug_colluders_win` shows the bug.

**Since 0.6.0** idle machines give [a third vote](../third-votes.md) to every pair, and [pairs are taken only where they pay](../pairs-only-where-they-pay.md). What stays undisputed is the wins by three: under 0.1% of the jobs that they attack.
The figure of 0.02% above came from a weaker tactic, and is 0.07% with the best that we know.

**Fourth votes** (`ledger/fourthvotes.go`). Since 0.7.0, if a machine that had been right is outvoted in a job, each of its blocks on a full quorum is run once more after the seal. That costs such a job up to one more run a shard, and other jobs nothing.
With a tenth of 400 machines colluding, 65 jobs of 300 were sealed wrong. Without the rule 9 stayed undisputed, and with it 6, which is within the noise. [On a busy leader](budget-helps-colluders.md) the gain is larger.
A win on the first gamble escapes it, so the stated odds take no credit for it. `TestALostGambleHasEveryQuorumOfThreeChecked` shows the rule. The known bug's test now counts wrong seals, disputed or not.
