# A local sweep dropped rows

A tester, a model, found this in 0.6.0. With tables of 3 and 5 rows, `sweep run` gave both variants 3 shards.

**Cause.** It took the first variant's length for all. So did `estimate`, and the line that `sweep submit` prints.

**Fix.** Each variant runs the contract that the job file gave it, which is the one that a pool gets. A round ends where the next variant does.

**Test.** `TestEachVariantIsTheJobThatItStandsFor` compares random sweeps with single jobs.
