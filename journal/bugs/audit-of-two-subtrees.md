# `audit` of a job with two subtrees picked the honest one

**Found by** a tester, a model, on 0.4.0, from a lead. Its script was lost, so I forged the exports again.

**How it showed.** Each forgery was audited with ten seeds.

| Forgery | Passed by 0.4.0 | After [the first fix](audit-misses-a-large-forgery.md) | Now |
|---|---|---|---|
| One of two equal subtrees is divided by 1,000 | 6 | 0 | 0 |
| A loss is moved between two of 200 columns, in one of 4,000 subtrees | 9 | 0 | 0 |
| The larger of two unequal subtrees gains 100 times a column's total | 4 | 4 | 0 |

**Cause.** Outliers are measured from the median of the equal-sized subtrees. With two, the lower was the median. With one, which an output of over 4 million values gives, nothing could lie away from it.

**Fix.** With fewer than three, all are recomputed. The replayer for Node has no audit.

**Cost.** An audit of such a job is a whole replay.

**Test.** `TestASubtreeWithNoPeerIsAlwaysRecomputed` and `TestAForgeryInOneColumnCannotHideBehindAnother`.
