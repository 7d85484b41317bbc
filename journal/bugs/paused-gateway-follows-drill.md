# A gateway that had been frozen served a restore drill

**Found by** a tester of the operator's tools.

**How it showed.** A drill ran at a retired host's address. A gateway that was frozen for 20 s, or newly added, followed it. A sealed job was gone with no halt, and the real pool was then refused.

**Cause.** A gateway followed such a pool once it had heard no leader for 15 s, which timed its own silence and not the pool's.

**Fix.** The clock is gone. A rule on addresses took its place, and failed too. Now [the operator says whether a restore is a drill](emptied-coordinator-joins-drill.md).

**Test.** See [drill-on-retired-host-locks-pool-out](drill-on-retired-host-locks-pool-out.md).
