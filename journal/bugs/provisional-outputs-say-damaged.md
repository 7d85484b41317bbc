# `outputs` reported damage that was not there

**Found by** the tester `rules`, a model, on 0.4.0 (7).

**How it showed.** While a job's small values were being merged, `outputs` failed with status 500 and said that a value was missing or damaged.

**Cause.** It listed the pieces, and then read them. Merges dropped some faster than five tries could get through.

**Fix.** A try keeps what it has read up to the piece that has gone, and the longest is given, with its `provisional_shards`. A sum that overflows so far is a refusal that says so.

**Cost.** During merges, provisional outputs may cover fewer shards than are done.

**Test.** `TestFoldsPiecesOfEveryShape`.
