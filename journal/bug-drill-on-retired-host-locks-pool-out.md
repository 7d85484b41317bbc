# A restore drill on a retired host locked the gateways out of the real pool

**Found by** a tester, a model, who tried to break [the fix for hosts that return after a restore](bug-dead-hosts-return-after-restore.md). That fix made it last.

**How it showed.** A backup was tried on a retired coordinator's host, whose address the gateways' settings still had. They left the healthy pool for the drill, and refused the real leader ever after.

**Cause.** A gateway took any later epoch at first sight.

**Fix.** A later epoch whose coordinators share no address with the pool's counts only once the pool has had no leader for 15 s. The refusal of an older pool names the file that ends it.
Dropping retired addresses was weighed, but a real restore may use such a host, and an address in the settings may be another name for a member.

**Cost.** A real restore on wholly other hosts is served 15 s later. A drill at an address that gateways know still takes over if the pool is down that long, or from a new gateway that meets it first: nothing tells that from a real restore.

**Test.** `TestARestoredCopyOnOtherHostsTakesOnlyAVacantPool`.
