# Floods past a fit missed a breach

A tester, which was a model, found it. It was what [the fix for a bounded fit's range](bounded-fit-cuts-the-range.md) left: one ended at 436, for 1,874.

**Cause.** The floods past the fit's end gave each reach its median strength, so one that fails there in under half of the years held in all.

**Fix.** Each of those peaks is divided by the reaches' chances, as a year is: one flood in which all hold, and four draws of each way to fail. A refit's average and return periods take all of them by their chances. That range now ends at 1,950, and the expected loss is 408 for 424.

Each shard solves one of those floods, so that a job's rows are known beforehand and a large study's can be cut into several jobs. One shard for each peak would solve half as many floods, but its rows could pass an output's limit.

**What failed.** The first fix gave an inner dike no floods of its own, and every peak the same four draws. A tester, also a model, showed that a dike's chance of 0.1 then counted as none: 441 for 754. An inner dike now has its own, after an outer failure that is picked by its chance, and each flood's draws start elsewhere. That second fix went only one ring in, and the same tester got 3,373 for 1,224 behind a third dike. It now goes through every ring.

**Cost.** Up to 64 more floods for each reach, and 32 more for each ring of dikes before it, only where refits go past the fit's end.

**Test.** `TestARangePastItsFitTakesInTheBreaches`, which has two reaches. All three of its figures failed without the fix. `TestTheFloodsPastAFitGiveEachDikeItsChance` has inner dikes, and many side by side.
