# An emptied coordinator joins a drill, and takes the gateways with it

**Found by** the tester of [the rule that keeps drills apart](bug-paused-gateway-follows-drill.md).

**How it showed.** A drill used a retired host's address, and one of its seats was free. The live coordinator of that name was emptied, and took the seat. The gateway followed. A sealed job was unknown, with no halt, and the gateway then refused the real pool.

**Cause.** By reading: its settings still list the retired address, and it enters whichever group first offers a seat. The drill's roster then shares an address with the real one, so no gateway takes it for a stranger.

**Open.** No fix has been tried. It could refuse a group with a member that `members.toml` knows to be gone.

**Test.** `bugs/emptied-coordinator-joins-drill.py`, which is expected to fail.
