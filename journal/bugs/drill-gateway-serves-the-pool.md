# A drill's gateway that lacked its line served the real pool

**Found by** the tester of [the fix for drills](emptied-coordinator-joins-drill.md). 0.4.0 did it too.

**How it showed.** A gateway's folder was copied from its host, and listed only the drill's coordinator, but lacked `drill = true`. `job delete` through it deleted a real job.

**Cause.** The copy also had the addresses that the gateway had learnt, and dialled them.

**Fix.** Those count no more once the list in `node.toml` has changed, and has none of them. Refusing to serve while the whole list answers as a drill was weighed, but a drill on retired hosts could then stop real gateways.

**Cost.** A gateway that is given only new hosts before a restore stops serving the old pool at its restart. A copy whose list still has a real coordinator is one more gateway of the pool.

**Test.** `TestNotedAddressesCountOnlyForTheSamePoolAndUnlessTheSettingsNameOthers`, in `internal/peer`, and the tester's script.
