# Right voters stay caught after an engine's fault

This bug is fixed. Releases 0.6.0 and 0.7.0 have it.

**Found by** a tester, a model.

**How it shows.** A job is screened rightly. An engine then begins to miscompile, as after an update, and the job is sealed. Its new votes outvote the right ones, whose machines are caught. The sample finds the fault, and the job is disputed, but those catches stay: 6 of 22 machines in one run.
They serve a probation, their earlier votes are run again, and their next probation is doubled. No result is wrong for it.

**Cause.** Only a new quorum lifts a catch, and the leader ran no more of a disputed job that distrusts an engine.

| Option | Outcome |
|---|---|
| Go on with the job while any catch in it stands | Tried. It lifted both catches of the test, in 1,884 runs where there had been 516. One true liar's catch never ends, so nearly every large job would be run again whole, on a slower engine and beside its resubmission. We left it out. |
| Lift the catches once the engine is blamed | Not built. Colluders can get a sound engine blamed, and would so make their caught friends' lies count again. |
| Run only the blocks of those catches | Chosen (`IsWorthRunning`, in `ledger/reruns.go`). Each gets a quorum on a sound engine, which lifts its catches or confirms them. A true liar costs one block. |

**Test.** `TestAJobThatIsDisputedForAFaultClearsThoseWhomItOutvoted`, in `internal/pool`.
