# The kit shuffles equal items

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it shows.** `qsort` left equal items in another order than a native build does, so a model that ranks tied values gave another answer.

**Cause.** The language leaves that order open. Linux's library keeps it, and WASI's does not.

**Fix.** The kit has its own `qsort`, a merge sort.

**Cost.** A sort takes memory for a copy of its items, as on Linux.

**Test.** `TestAModelIsRightOrFails` sorts lists of 0 to 200 items.
