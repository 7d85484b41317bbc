# Audit misses paired forgeries

**Found by** a reviewer, a model, in reading [an earlier record](audit-misses-a-large-forgery.md).

**How it shows.** `audit` can miss two forgeries of like size in one column of an output.

**Cause.** A subtree is sure of a place in the sample only if it lies four times as far from the median as all others.

**Fix.** If up to a tenth of the subtrees lie four times as far from a column's median as all others, the farthest is recomputed. One is enough, since any mismatch fails the audit. Recomputing every column's farthest few would replay a job of maps whole.

**Cost.** An audit runs at most one more subtree for each column of rare events.

**Test.** `TestForgeriesOfLikeSizeDoNotHideEachOther`.
