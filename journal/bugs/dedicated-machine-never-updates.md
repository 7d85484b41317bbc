# A dedicated machine that was too old never updated

**Found by** a tester of the pool's edges.

**How it showed.** Started with `--invitation-file` after `pool oldest-agent`, it exited at once at each start, before its first look for an update. A ban did the same.

**Cause.** Any lasting refusal ended an agent that had been given an invitation, as if somebody had just typed it.

**Fix.** Only a machine that the pool has never welcomed exits, and not even that one if it is too old and can update itself.

**Cost.** A member that is started with a bad invitation says so in its log and status, and no longer by its exit code.

**Test.** `TestAMemberThatIsTurnedAwayKeepsRunning`.
