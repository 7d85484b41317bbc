# A leader that loses large packets stayed, if the pool had no job just then

**Found by** a tester of the core, a model.

**How it showed.** The leader's port drops frames of over 2,000 bytes while no job runs. Every command fails, `pool drain` too, and `doctor` blames the gateway. With a job running, [the leader steps down](leader-loses-large-packets.md). If its host drops new connections and keeps the open ones, it stays even then. Nothing is lost. Stopping that coordinator ends it.

**Cause.** A leader is judged only by its long-lived connections: gateways' links, and the log. In a quiet pool those carry only small frames. Requests and objects use other connections, whose failures count for nothing.

**Fix.** [A leader is judged by its real work](../judging-a-leader.md), which includes gateways' requests and the storing of objects.

**Test.** `scenarios/quiet-leader-loses-large-packets.py`. `--firewall` shows the second fault.
