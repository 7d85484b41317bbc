# A late miscompile stalls a seal

This bug is open, and no fix has been tried. Release 0.6.0 has it too.

**Found by** a tester, a model.

**How it shows.** A pool of five or seven machines screens a `paired` job rightly. Their engine then begins to miscompile some shards, as after an update, and the analyst seals the job. Two or three sound machines are caught, and the job stands still, often with no reason in `status`.
Twelve machines end it. In the test it still waits after 100 minutes.

**Cause.** Old right votes and new wrong ones meet on a block, all from one engine. `Trial.isOrdinary`, in `quorum/engines.go`, takes that for a quarrel among machines, so no other engine is asked. Only a sealed job tries such a challenge.
The caught machines miscompile on probation too, and rest for ten minutes each time.

**A fix to try.** Hold a trial for a contested block that has nobody left to ask. To hold one for every quarrel would let any liar buy runs on a slower engine.

**Test.** `TestKnownBug_late_miscompile_stalls_a_seal`, in `internal/pool`, is expected to fail.
