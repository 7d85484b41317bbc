# After a miscompile, `doctor`'s advice led to bans of sound machines

**Found by** a tester, a model, as a lead. `doctor` said to ban a disputed job's dissenters if a replay gives the sealed hash. A replay on the faulty engine does give it.

**Fix** (`api/objections.go`). If the job has a faulty engine, it asks for a replay on the interpreter.

**Test.** `TestAMiscompileOfTheWholeFleetIsDisputedAndNotRepeated`.
