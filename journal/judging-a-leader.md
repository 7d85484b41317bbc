# Judging a leader by its work

**The problem.** Raft keeps a leader for as long as its heartbeats arrive. Each way for such a leader to be useless had got a rule of its own: no gateway linked, entries lost, a bucket out of reach, a bucket that denies writes. Testers kept finding the next:

- A leader of five was cut off from two, beside one full disk. It heard a majority, and could store on none.
- A proxy answered 404 in the bucket's place. That was neither a denial nor a failed probe.
- Its host [lost large packets, or let in no new connection](bugs/quiet-leader-loses-large-packets.md), while no job ran.

**The rule** (`replica/duty.go`). A leader whose work keeps failing gives way, if another says that it is fit. The work is requests, objects and the log. The cause of a failure does not matter, except that full disks are nobody's fault.

The hard part is that a successor may fail in the same way.

| Option | Why not, or why |
|---|---|
| Give way whenever work fails | With full disks no election can be won, and `doctor` loses the leader that it needs. |
| Have all coordinators try each kind of work all the time | That is a probe for each symptom again. The old probe of the bucket passed where real writes failed. |
| **Followers say what they know against themselves, and a failure counts as such knowledge for a while** | Chosen. A follower knows whether it has a gateway and the bucket, and whether it hears a majority that can store. Any other fault of the whole pool passes the lead round once, and again after a time that doubles. |

**Requests** fail where the leader cannot see them. Gateways could report their failures, but one gateway with a bad network would then unseat leader after leader, and the report would need the link. So the gateway tries a new connection with 12 KiB each way, twice. If that fails, and works to another coordinator, it ends its link. A new link needs the same, so it stays down. The leader's rule then sees that no gateway reaches it. That needs no new message, and a busy leader has 16 s to pass.

A first design counted any two failed puts. But puts that share a slow link all time out together, and only then get more time. So a put must fail that began after the first had failed.

The rule first missed the very fault that it was made for. Its tests of the log and of puts passed, but on a real pool of five the leader stayed. It saw no room on a majority, and so refused each upload before any put could fail. That view now counts as a failure too.

## What was measured

The time from the fault until a new job was sealed, in `scenarios/quiet-leader-loses-large-packets.py`, one run each, on a busy machine. Without a fault on the leader it took 1 to 11 s.

| Fault on the leader's host | Before | After |
|---|---|---|
| Large packets lost, no job running | never | 23 s |
| The same, only toward the gateway | not run | 18 s |
| The same, only toward the other coordinators | not run | 20 s |
| No new connection let in | never | 17 s |
| The same, with a job running | never | 13 s |
| Cut off from two of five, beside a full disk | not in 120 s | 6 s |

The older symptoms take as long as they did: 13 s for a leader that is cut off from the gateways, and 10 s for one whose entries are lost.

**Cost.** A gateway makes at most one extra connection in 5 s, and only while requests fail or tunnels end. A bucket that answers reads and fails all writes now moves the lead, which it did not before.

**What stays apart.** A slow disk and a lagging link fail nothing, so they are still judged by comparing the leader with its followers. A leader at which some puts still succeed stays, however many fail. So does one that some gateway reaches.

## The rules in detail

These are the details behind [the manual](../docs/storage.md#a-leader-that-fails), as of release 0.8.0.

| The work | Counts as failing |
|---|---|
| Requests | No gateway is linked to it. A silent link ends after 10 s. A gateway also ends its link if requests fail, and a new connection with large packets then works only to another coordinator. |
| Leases and votes | For 11 s, its links to most of the agents have had a round trip of over 2 s, though neither end was behind in reading them. |
| Storing objects | Most tries have failed for 12 s, for another reason than full disks. Or too few of the coordinators that it reaches have room. Neither counts during a backup or a copy of the store. |
| The log | Nothing has been committed for 7 s. |

It gives way 3 s later. After failing at any work but requests, it does not offer to lead for 30 s. That time and the log's limit double each time, up to 16 times as long. So a fault of the whole pool costs few elections, and a very slow link still makes progress.

| Other fault | What happens |
|---|---|
| Slow disk | A leader hands over if its followers outrun it for a second, its store stalls for 2 s, or it applies nothing for 15 s. |
| Hung disk | Once an object has taken 20 s to write or read, it refuses more, and `doctor` says so. |
| Lagging network | A leader steps down if, for 5 s, its round trip to a majority is 0.14 s more than twice another's. For ten minutes no other then does. Nor does one while it sends a backup or a copy of its store. |
