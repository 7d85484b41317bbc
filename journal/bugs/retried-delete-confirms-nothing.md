# After a lost answer, a mistyped delete was called done

**Found by** a tester of clients and agents.

**How it showed.** `job delete` with one wrong digit printed "deleted" and exited 0, if its connection broke once.

**Cause.** The client took 404 after an uncertain try for proof that the try had worked. `pool remove-coordinator` did the same.

**Fix.** A pool that keeps requests' ids answers a true repeat with 200, so its 404 stands. A leader that removes itself cannot keep the id, so the client first looks whether the coordinator exists.

**Cost.** One more request for each removal of a coordinator. Against a leader of 0.4.0, a mistyped delete can still pass.

**Test.** `TestARefusalAfterALostAnswerIsJudgedWithCare`, which failed without the fix.
