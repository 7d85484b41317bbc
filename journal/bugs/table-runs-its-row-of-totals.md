# A row of totals ran as a case

A tester, a model, found this in 0.6.0. A last row `180,Total` doubled the job's sum.

**Cause.** Only a row's first cell counted as its label, and only in English.

**Fix.** A row is also refused if it holds the sum of those above it, and either has a word for that, or is the last and starts unlike the others, or has five cases above it that are no rising series.

**Test.** `TestAnUnclearTableIsRefusedWithItsCause`.

A sum alone is not enough, since durations of 1, 2, 3 and 6 hours are ordinary. So below five cases, a total whose label is not a known word cannot be told from a case.
