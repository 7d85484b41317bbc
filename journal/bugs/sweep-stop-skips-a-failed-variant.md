# A sweep's stop passed over a failed variant

A tester, a model, found this. One variant failed at shard 57 and kept those before it. `sweep stop --shards 50` said that each variant kept 50 shards, but left that one failed.

**Cause.** The plan of a stop left out every failed variant, though a stop of one such job works.

**Fix** (`ledger/setstop.go`). From version 6 of the rules, a failed variant that has kept enough shards is cut with the rest. It does not choose the length, or one early failure would cut all others to almost nothing.

**Cost.** None.

**Tests.** `TestStoppingASweepCutsAVariantThatFailedAtALaterShard` fails without the fix, and the tester's script passes.
