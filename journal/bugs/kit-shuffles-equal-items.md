# The kit shuffles equal items

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it shows.** `qsort` left equal items in another order than a native build does, so a model that ranks tied values gave another answer.

**Cause.** The language leaves that order open. Linux's library keeps it, and WASI's does not.

**Fix.** The kit has its own `qsort`, a merge sort.

**Cost.** A sort takes memory for half of its items, and is slower if it can get less.

**Test.** `TestAModelIsRightOrFails` sorts lists of 0 to 200 items.

**What failed.** The first fix needed room for a whole copy. A tester, a model, showed that a sort of 136 MB then failed a job that had fitted. The test now also sorts with no memory left.
