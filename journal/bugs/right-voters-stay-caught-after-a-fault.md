# Right voters stay caught after an engine's fault

This bug is open. Release 0.6.0 has it too.

**Found by** a tester, a model.

**How it shows.** A job is screened rightly. An engine then begins to miscompile, as after an update, and the job is sealed. Its new votes outvote the right ones, whose machines are caught. The sample finds the fault, and the job is disputed, but those catches stay: 6 of 22 machines in one run.
They serve a probation, their earlier votes are run again, and their next probation is doubled. No result is wrong for it.

**Cause.** Only a new quorum lifts a catch, and the leader runs no more of a disputed job that distrusts an engine (`needsRuns`, in `dispatch/work.go`).

| Option | Outcome |
|---|---|
| Go on with the job while any catch in it stands | Tried. It lifted both catches of the test, in 1,884 runs where there had been 516. One true liar's catch never ends, so nearly every large job would be run again whole, on a slower engine and beside its resubmission. We left it out. |
| Lift the catches once the engine is blamed | Not built. Colluders can get a sound engine blamed, and would so make their caught friends' lies count again. |
| Run only the blocks of those catches | Not built. It is the one to try. The dispatcher now takes all of a job's open blocks, or none. |

**Test.** `TestKnownBug_right_voters_stay_caught_after_a_fault`, in `internal/pool`, is expected to fail.
