# A rerun erased a vouched machine's dissent

**Found by** a tester of the trust and ledger fixes, a model.

**How it showed.** Among four owners, three who were wrong alike sealed their answer against a vouched vote.

**Cause.** An unreleased rule ran a split block again in a small pool, and set its earlier votes aside.

**Fix.** The rule was undone. [A later one](small-pools-wait-or-fail.md) sets no vote aside.

**Cost.** None.

**Test.** `rerun-keeps-dissent.txt`, and `scenarios/rerun-erases-vouched-dissent.py`, on real processes.
