# A halted release still started where it had been fetched

**Found by** a tester of the pool's edges.

**How it showed.** An agent fetched a release and waited for its work to end. The release was halted, and a restart ran it all the same.

**Cause.** The signed release was stored with the program, and that is all that the launcher asks for. Nothing looked at the server again.

**Fix.** The signed release is stored only after the work is done, if the server still offers it and the volunteer still wants updates. Otherwise the agent goes back to work. So installed launchers obey it too. A program that is kept already is not downloaded again.

**Cost.** A machine that restarts while it waits starts the new version after its next look, and not at once.

**Test.** `TestAHaltedReleaseDoesNotStartWhereItWasFetched`.
