# What an audit samples

## The problem

A full replay of the main job takes 43 days on 32 cores. An audit gets 1% of that, and must say honestly what it shows.

## The unit

One shard cannot be checked alone, since an export holds no shard's value: 2,000,000 of them would take about 5 GB. So the unit is a kept
subtree, and a draw of k from N catches one forged subtree with chance k/N. No scheme does better against a forger who can pick any subtree.

We planted forgeries of one unit in a job of 3,907 subtrees and drew 40, with 3,000 seeds (`go test ./replay -run AsOften -audits 3000 -v`).
Shards are stand-ins in that test; the draw and the comparison are the real ones.

| Forged subtrees | 1 | 10 | 100 | 300 |
|---|---|---|---|---|
| Claimed | 1.02% | 9.79% | 64.74% | 95.97% |
| Caught | 0.97% | 9.60% | 64.50% | 95.93% |

## Outliers

A forger who wants to move the result must either change many subtrees, which the draw catches, or change one by a lot. So outliers are added.
Distance is from the median, in units of the 90th percentile of that distance, since a large forgery would widen a standard deviation enough to hide in.

The first design ranked subtrees by their worst column, over all outputs. It passed tests on normal data. Then we tried a real export: 1,000,000
Muncie years in 1,000 subtrees, with six flood sizes. 317 honest subtrees were outliers, the worst by 416 spreads, since some buildings flood
only in rare years. They filled all three places.

| One subtree's building losses multiplied by | 0 | 1.5 | 2 | 10 |
|---|---|---|---|---|
| One ranking by the worst column: picked, of 20 | 0 | 0 | 0 | 0 |
| **Each output's total first, and then the measures in turn** | 20 | 16 | 20 | 20 |

Doubling one subtree there moves the result by 0.1%. A forger who moves losses between columns and keeps the total can still hide among
heavy tails. So the stated chance gives outliers no credit.

The ragged edge has no peers to be compared with, and would be the place to hide. It is smaller than one other subtree, so it is always run.

## Which subtrees are added

Besides its random sample, an audit adds the subtrees whose totals lie farthest from the median, and the small ones at the job's end. If up to a tenth of the subtrees lie over four times as far from a column's median as all others, it adds the farthest of them. If the job has at most two subtrees of the full size, it adds those. So a few forgeries that each move a column's total by much more than any honest subtree does are always caught.
