# A leader that loses large packets stays, if the pool has no job just then

**Open.** No fix was tried.

**Found by** a tester of the core, a model.

**How it shows.** The leader's port drops frames of over 2,000 bytes while no job runs. Every command fails, `pool drain` too, and `doctor` blames the gateway. With a job running, [the leader steps down](bug-leader-loses-large-packets.md). If its host drops new connections and keeps the open ones, it stays even then. Nothing is lost. Stopping that coordinator ends it.

**Cause.** A leader is judged only by its long-lived connections: gateways' links, and the log. In a quiet pool those carry only small frames. Requests and objects use other connections, whose failures count for nothing.

**Why it is not fixed.** Gateways would have to try new connections and large frames to every coordinator, and tell each how that went. Coordinators would have to do the same among themselves. A leader that is only busy, or whose link is full, fails such tries too, and so would its successor. Without long trials under load, that could bring elections to a sound pool. Padding the heartbeats would miss the firewall.

**Test.** `bugs/quiet-leader-loses-large-packets.py`, which is expected to fail. `--firewall` shows the second fault.
