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
We did not find why they are later. With a fifth of the capacity, in the next row, a gamble had 7.0 in both.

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
