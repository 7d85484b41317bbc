# New keys voided a gateway's receipt

**Found by** a tester, a model, on release 0.6.0.

**How it showed.** Just after the pool's keys were replaced, a gateway did not notice that the coordinator's disk had gone back in time, so a revoked token worked again.

**Cause.** A gateway's receipt was ignored once its key was retired. And a leader that had restarted gave no new one until the next change, so a new gateway had none either.

**Fix.** The leader finds the last change in its store. A retired key's receipt counts from a gateway or keeper as from an account, until the next epoch. It cannot shut an operator out.

**Cost.** A thief who has both a retired key and a working gateway can halt the pool once.

**Test.** `TestALeaderThatHasRestartedGivesAReceiptForItsLastChange`, in `internal/node`.
