# The work that was taken out before 0.7.0

Commit 9a120605 holds work that followed 0.6.0 and was never released. The next commit puts the tree back, since 0.7.0 only fixes bugs. Its single commits were lost, so it is one.

**What it holds.** Cells on real coordinators, flood studies of regions and of catalogues of storms, floods that are solved once and priced again, checkpoints of long shards, splits of the largest packages, a rewritten manual, and some fixes. Its own `journal/` has the designs and their figures.

**What was wrong with it.**

- The race detector found a data race in the flood study's tests. An earlier run had passed in a clone whose results Go had cached.
- A job of two million shards on a new pool had a stretch of over 5, where 0.4.0 had 3.2.
- Cells made short shards slower than one leader does, and were on by default.
- A job could wait for ever for a cell whose machines all hang.
- A sample of 1% of a region's study ran three quarters of its shards.

Fixes for bugs of 0.6.0 are taken from it one at a time, each with its test and its own entry here.
