# Colluders and shared bugs, counted again

**The problem.** Two changes since 0.7.0 could help a liar. A small job's first vote goes to the quickest of 32 machines, and a leader that is short of time sends a fault search's probes more slowly.
No trial had a small job on a full fleet, so we added `--full-fleet`, and the tactic `fastest`, whose colluders have 16 times the usual speed.

Both releases were built with those, and without the rule for a confirmed lie, which so many colluders would set off far more often than a real conspiracy does.
*Odds* adds up, over each gamble's pairs of candidates, the exact chance that both were colluders. It overstates the wins, but needs far fewer jobs. Those two patches were not committed.

| After `tidelab sim trust plotter --tactics fastest` | Leader | Jobs | Wrong: 0.7.0; now | Odds |
|---|---|---|---|---|
| `--agents 2000 --share 0.004 --full-fleet --shards 10` | idle | 100 | 0; 0 | 0.20; 0.10 |
| The same with 100 shards | idle | 60 | 0; 0 | 0.18; 0.18 |
| `--agents 1000 --share 0.008 --full-fleet --shards 10 --fleet brisk --vote-time 1ms --votes-per-second 750` | busy | 100 | 0; 0 | 0.14; 0.14 |
| `--agents 300 --share 0.08 --claim 0,0 --classes 1 --full-fleet --shards 20 --fleet brisk --vote-time 3ms --votes-per-second 250` | busy | 150 | 1; 1 | 45; 22 |
| `--agents 400 --share 0.06 --claim 0,0 --full-fleet --shards 5` | idle | 600 | 60; 68 | 102; 148 |
| The same with 20 shards and `--tactics at-once` | idle | 200 | 24; 23 | 60; 68 |
| `--agents 4000 --share 0.002 --shards 100` | idle | 100 | 0; 0 | 0.02; 0.02 |
| `--agents 500 --share 0.04 --claim 0,0 --shards 1250` | idle | 200 | 20; 16 | 56; 55 |
| `--agents 500 --share 0.02 --shards 2500 --fleet brisk --vote-time 2ms --votes-per-second 375` | busy | 60 | 2; 0 | 16; 17 |

The quickest of 32 gives colluders no more first votes. A fast machine always had room first, and so took a small job's shards as they came.

One row's odds are 45% higher, though its wins differ by less than chance does. There the colluders have two thirds of the fleet's capacity. Honest confirmers then often took over two shard times, which they seldom did in 0.7.0, and a gamble had 8.0 candidates in place of 6.8.
The cause was [found later](#leases-that-were-no-longer-urgent). With a fifth of the capacity, in the next row, a gamble had 7.0 in both.

## Shared bugs

| After `tidelab sim trust same-bug --agents 200 --shards 510 --share 0.1` | Leader | Jobs | Wrong: 0.7.0; now |
|---|---|---|---|
| One class | idle | 1,500 | 1; 3 |
| `--fleet brisk --classes 1 --vote-time 20ms --votes-per-second 40` | busy | 1,500 | 2; 0 |
| `--fleet brisk`, where eight classes share the bug | idle | 1,000 | 5; 2 |
| The same with `--vote-time 20ms --votes-per-second 40` | busy | 1,000 | **2; 13** |

The manual's formula expects 1.65 in each of the first two rows.

**A wrong guess.** We blamed the last row on the slower searches. But without their higher cost the 1,000 jobs ended exactly as with it. We read the votes of four of the 13: each was a pair of two classes, in a job with no catch, and so with no search.
A leader of 0.7.0 that was short of time took its leases for late, and bought third votes that no rule asked for: without searches it used 3.6 runs a shard, where this one uses 2.6.
If every block had a pair, the rules of either release would get 14 to 20 jobs in 1,000 wrong. Third votes disputed all 13. The manual now states that risk, which it gave only for `paired`.

With ordinary shards, an idle leader and `--classes 1,1,1,1,1,1,1,1`, 0.7.0 got 14 jobs in 1,000 wrong and this release 17. On 50 agents they got 7 and 14. Two later builds had 14 and 9 in the last row above.
Of 45 of this release's wrong seals, one stayed undisputed after its checks. [No simple rule mends it](bugs/pair-seals-a-bug-of-two-classes.md).

## The last count before 0.8.0

Panels, young sweeps' larger blocks, the taking back of slots and the budget for reopened blocks came after those counts. So we counted again, with the two changes below, and still without the rule for a confirmed lie.
A trial now prints the odds, which here end once a gamble is lost or won. 0.7.0 was patched to do the same. No trial has a sweep, blocks of several shards, or a slot that is taken back.

| After `tidelab sim trust plotter --tactics fastest` | Leader | Jobs | Wrong: 0.7.0; now | Odds |
|---|---|---|---|---|
| `--agents 1200 --share 0.02 --shards 10`, which now has panels | idle | 200 | 4; 0 | 5.9; 0.7 |
| The same with `--fleet brisk --vote-time 1ms --votes-per-second 750` | busy | 200 | 9; 0 | 8.5; 0.1 |
| `--agents 1200 --share 0.02 --shards 60 --fleet field`, with panels too | idle | 800 | 22; 0 | 99; 53 |
| `--agents 300 --share 0.08 --claim 0,0 --classes 1 --full-fleet --shards 20 --fleet brisk --vote-time 3ms --votes-per-second 250` | busy | 150 | 1; 1 | 25; 14 |
| `--agents 500 --share 0.02 --shards 2500 --fleet brisk --vote-time 2ms --votes-per-second 375` | busy | 60 | 2; 0 | 11.4; 11.5 |
| `--agents 500 --share 0.04 --claim 0,0 --shards 1250` | idle | 200 | 20; 20 | 45; 44 |
| `--agents 400 --share 0.06 --claim 0,0 --full-fleet --shards 5` | idle | 600 | 55; 70 | 74; 75 |
| The same with `--seed 1001` | idle | 1,000 | 109; 112 | 126; 134 |
| The same with `--seed 3001` | idle | 2,000 | 201; 214 | 258; 257 |
| The same with 20 shards, `--seed 1` and `--tactics at-once` | idle | 200 | 24; 23 | 44; 50 |
| `--fleet field --agents 200 --shards 12000 --share 0.05 --as-if-shards 2000000 --tactics linger` | idle | 40 | 0; 0 | 38; 40 |

The trial's colluders lie on a panel whether or not they hold its quorum. So a patch also counted the panels whose quorum they held: one of about 50,000, which wiser colluders would have won.

The second row of five shards is of a build just before the last. The three rows come to 365 and 396 wrong jobs, and to odds of 458 and 466. The wins are about one standard error apart, so a rise of a tenth is neither shown nor ruled out. Of the first row's, 3 and 7 stayed undisputed.
The odds by two were 3.9 and 4.2 in the row of 2,500 shards, and 2.5 and 2.6 in the last.
In one job of the first row of five shards, and one of the shared bug's, the simulator's patience ran out. In both a block was still being tried on the interpreter.

## Leases that were no longer urgent

A job that is alone puts its first fifth ahead in its agents' lines. Those leases kept their places once a small job had come, and its confirmers waited behind up to five of them. They then seemed late, and each was replaced by a fresh candidate.
These are the row of five shards. The odds are for 1,000 jobs, are good to about 4, and come from runs of 600 or 1,000.

| Each row adds to the one above | Candidates for a gamble | Odds |
|---|---|---|
| 0.7.0 | 6.9 | 125 |
| Before | 7.9 | 157 |
| An urgent lease passes those of another job that are urgent no longer, and those are not sent to a full agent | 7.2 | 134 and 141 |
| An urgent lease's time to run counts from when it is sent | not counted | 138 |
| **The forecast of a draw leaves those leases out too** | 6.9 and 7.0 | 124 and 134 |

Without the fourth row's change, the last had 7.1 candidates. With no first fifth put ahead at all, the odds were 126. On that fleet an honest small job took 5.3 shard times if it could not pass, and takes 1.9.

**A wrong guess.** We first suspected the quicker first votes of small jobs. Without them the odds were no lower.

## Too many candidates

[One count](the-long-tail.md#the-colluders-odds) found 25 to 58 candidates for a gamble, where the limit was said to be 16. We traced each draw of ten such jobs.

Over a third of the candidates were for two blocks whose gambles were already lost. In the one that we read, a fault search had sent the shard to nearly all machines when the block was opened again. Each of those was vetoed, and counted, so it had 269.
They were no chance for the lie, which was void by then. Until it is decided, such a gamble has 6.0 candidates on average, and had 5.6 in 0.7.0.

The limit was not exact either. It left out candidates that had a lease or were vetoed, so the leader chose among up to 18 in place of 16, and 7 in place of six. A search of the whole fleet could pass over 64.
All now count, and `TestAGambleIsChosenForAmongNoMoreCandidatesThanTheManualSays` checks both limits. A late voter is still replaced without limit, by one candidate at a time, so the worst of 333 gambles had 23.

All these changes together cost no time. In `sim stretch field --agents 500 --speed-up 1 --jobs 2 --seeds 8`, the second job's median went from 2.57 to 2.52, which is within chance.
