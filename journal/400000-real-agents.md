# 400,000 real agents

This follows [ten-times-the-fleet](ten-times-the-fleet.md), which was simulated.

## The problem

One leader should keep 400,000 agents busy at their true pace, and a new leader should resume work within 3 s. That had only been simulated, with the leader's CPU free.

## The runs

Both had three coordinators of 8 cores, 40 gateways on 20 machines of 3 cores, and the `field` fleet on 20 more, 50 ms away. A new pool ran a job of 20 million shards of a minute.
Each shard wrote 200 sums, since by our estimate 682 would have filled the followers' disks of 24 GB. The stand-ins counted their own busy slots, because the leader's count is of leases.

| | First run (about f1328f7) | Second run (1e1186b) |
|---|---|---|
| All have joined after | 190 s | 58 s |
| Busy slots, of 1.59 million | 99.9% for 45 s, and then down to 47% | **99.9% for ten minutes**, and never under 99.7% |
| Votes a second | 35,000 | 19,500, for 34,700 runs |
| The leader's cores and memory | 3.3, and 5.6 GB | 3.4, and 7.9 GB |
| After the leader is killed: a new one | 0.2 s | 0.2 s |
| the first acknowledged answer | | **24 s** |
| the fewest busy slots | | 96.2% |

## What they showed

**Joining.** The leader encrypted each new agent's vote key under its lock, which takes 300 µs. So 2,000 joined in a second. Each link's reader now does it.

**The first run's collapse was the lab's.** All the stand-ins' processes stalled in the same three seconds, most likely for their collectors, on machines that had no core to spare.
An agent with a job leaves a gateway that is silent for 3 s, so most left at once. The handshakes then starved the same machines, and the storm had not ended 85 s later.
The second run had a third more cores for the fleet, and four smaller processes on each machine, whose collections we staggered with `GOGC`. Real volunteers share no collector. But a gateway that is short of CPU could start the same storm, and we have not tried that.

**Lists that are scanned.** A new leader spent 70% of its agents' reports searching each page's list of uncut gaps, and every tick went through all the agents that had just left. Both are gone (1a693d2).
The reports then took about 60 µs for each agent, where they had taken 110.

**A new leader is still far too slow.** It adopts several million leases, each of which makes a task and counts a block's votes. An agent's answers wait in its gateway's link behind that gateway's whole report.
Agents run on meanwhile with the leases that they have in hand, so the fleet lost about one second of its work.
After 10 s the leader also gave up on the reports, drew from the agents that it knew, and began 333 fault searches that each copied the list of the fleet.
That limit now grows with the fleet, and a search keeps only its place. Neither was run at this size again.

| Way to 3 s, not built | Estimate |
|---|---|
| Adopt an agent's leases only when it is next heard from, and draw for nothing until a sweep has adopted all | 5 s, since sessions and tickets alone take that. It adds a state in which a leader gives out first votes only. |
| A follower that keeps sessions and tasks warm | Under 3 s, but every lease must then be sent to it |

The two runs differ in both the code and the fleet's machines, so no change was timed by itself but the two whose figures are given above. The early start and the copied lists went in 35653c5.
