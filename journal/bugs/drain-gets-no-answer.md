# A drain could get no answer

**Found by** a developer, a model, who ran the tests in a loop on crowded cores.

**How it showed.** `pool drain` waited until its caller gave up.

**Cause.** Raft gives up on a handover after 0.6 s, and nobody asked again. A successor ignores the call while it has a change of the roster to apply.

**Fix.** The leader asks again whenever it finds itself serving. That costs nothing.

**Test.** `TestADrainGoesOnIfTheSuccessorMissesItsCall`, which fails without the fix.
