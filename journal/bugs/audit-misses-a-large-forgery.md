# `audit` passed a forgery that doubled a job's mean

**Found by** the tester `replay`, a model, on 0.4.0 (2).

**How it showed.** Nine audits in ten passed one subtree that was 273 times the largest honest one.

**Cause.** Only the sum over all of an output's columns was sure of a place in the sample. Single columns shared a few places with honest heavy tails, and a column that is mostly zero had its score capped. With two subtrees, the lower was taken for the norm.

**Fix.** Every subtree that lies over four times as far from the median as all others, in any one column, is recomputed, with no cap. That also covers a downward forgery, and losses moved between columns. A job of two subtrees has both recomputed. Two forgeries of like size in one column still mask each other, and so does the removal of a real rare loss: those are left to the ranking and the draw.

**Cost.** An audit's size is no longer bounded by its percentage. A job with many columns that each have one lone event is recomputed in larger part.

**Test.** `TestAForgeryInOneColumnCannotHideBehindAnother`.
