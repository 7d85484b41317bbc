# A new leader, and other long steps

## The problem

With the leader killed at the peak of a real `field` job, work stopped for 15 s: 3 s to begin the reign, and then 11 s of silence. Stopping a job of a million blocks held the leader for 1 to 2 s.
On an overloaded pool `status` took 1.1 s at p99. The targets were a job at most 3% longer, no step over 50 ms, and 50 ms for `status`.

## The pause

We had blamed `Start`, which drew for every open block at once. So we killed the leader in the fleet simulator, whose core is the real one, with 470,000 blocks open.
Beginning the reign took 0.5 s, the agents' reports 0.7 s, and `Start` 1.0 s. That was bad, but it was not 11 s.

The rest was a clock. A new leader waited 0.5 s for the gateways' reports, counted from before it had made a task of each open block. If that took longer, its first tick started the dispatcher
with a few hundred agents known. It then drew among those few for every block, also for the blocks that other agents were running. Forcing that in the simulator made `Start` take 2.5 s, and the reports 2.3 s.
The real job had more blocks open, and a colder heap. It was also a poor draw: whoever had connected first was owed everything.

| Option | | |
|---|---|---|
| Wait for as long as a report goes on, up to 10 s | The clock now starts when the gateways are asked, and again with each frame. | chosen |
| Put the open blocks in the backlog that sealing already had (fa209e0) | The reign begins in 30 to 60 ms. A reported lease or a vote makes its block's task at once, and the ticks draw for the rest. | chosen |
| Keep a dispatcher warm on each follower | It would treble the dispatcher's CPU and memory, and still know no leases. | not built |
| Log the leases | Each vote would cost a second record, to save a second once in a while. | not built |

No trust rule changed. A block is drawn for only after the reports, so a running confirmation is adopted and not drawn again. As [before](tickets.md), a new leader counts a block's looks afresh.

## What the pause had hidden

To check that drawing in steps cost nothing, we compared jobs of 100,000 shards on 2,000 simulated `field` agents, over 12 seeds. With no fault the mean stretch was 2.49.
With a new leader at 40% it was 2.95, and the old code was about as bad. Half the fleet stood idle for a minute, while the rest worked through long lines.

A job measures the share of the fleet that it really gets, so that a slow pool does not think all its leases late. A new leader began that measure at time zero, which is when its process booted.
So its first finding was near nothing. A later one would mend that, but the measure stops when the last shard is cut, and on `field` that is at about 40% of the accepted shards.
With the clocks started in `Start`, the mean is 2.53 for a new leader at 40%, and 2.45 to 2.48 at 20, 30 and 60%.

## Other long steps

We logged the CPU time of each step of a real leader with 40,000 agents, since wall time on a shared machine shows only who was descheduled.

| Step | Before | What we did |
|---|---|---|
| Ticks | up to 200 ms at a job's start, and 130 ms in patrols | Their work was in proportion to the time since the last, so one late tick made the next one longer. That is now capped. |
| Pausing a job with 350,000 open blocks | 850 ms, simulated | Its leases end a few thousand at a tick, and an agent sheds its own when it is next dealt with. |
| Resuming it | 1.7 s, simulated | The backlog, as for a new leader. |
| Stopping a job of a million blocks | 960 ms, two thirds of it to decode finished pages | See below. |
| Counting the fleet for a web page, an estimate or the metrics | 25 to 32 ms | It is a walk, in steps of 1 ms. |
| Folding, near a job's end | up to 97 ms, to encode the pages | An entry folds about 12,000 blocks at most. |

We had suspected the collector, catches and seals. No entry of votes, catches and all, took over 33 ms of CPU.

**Stopping** could have been spread over many commands, as recounts are. But then a half-moved job is a state that is stored, and that catches, cancelling, deleting and a second stop must all understand.
Instead the shorter job is built while nobody can see it, without the lock, and listed in 1 ms. The log's next entries still wait for that second, as they do for a checkpoint.

## `status`

A read waited twice. Raft's read index made it wait until every committed entry was applied, which under load is hundreds of milliseconds of votes. Then it queued for the lock, twice, behind a step of each gateway's link.

The first wait buys nothing here. Only the leader answers, and only from what it has applied, so nobody can know of an entry that it has not. A round of heartbeats is still needed, to show that there is no later leader.
The pool simulator's check had always been the right one: a read must hold whatever was acknowledged, not whatever was committed.

For the second, requests take the reading side of a `sync.RWMutex`. That lets all who wait in after the current step, and then lets the next step in, so neither side starves.
Publishing a copy of each job's status would have needed no lock at all. But tokens, receipts and rights are read from the ledger too, so it would have been a second copy of most of it.

## What it gave

On a real `field` pool on one machine, one run of each:

| | Before (25772f7) | After (6ad7720) |
|---|---|---|
| The longest pause, with the leader killed and a gateway frozen | 14.8 s | 1.2 s |
| That job's stretch, and that of the calm one before it | 2.75 and 2.60 | 2.60 and 2.68 |
| Steps over 50 ms in three calm jobs | over 70 | 49, with 60 pages open |
| `status` at p99 on an overloaded pool | 1.0 to 1.2 s | 54 ms, with 60 pages open |

The later runs shared the machine with a little other work, and the dispatcher had [changed](a-busy-leader.md) too. Their calm jobs were slower, 2.74 and 2.68 for 2.53 and 2.60, mostly in their last 1%. We have not found out why.

Simulated `field` also seemed to have lost by these changes: seeds 1 to 5 gave 2.60 warm, where c161b26 had 2.51. But on seeds 6 to 10 that commit gave 2.58, and the new code 2.53.
So we take it for chance. About one warm job in five takes 2.75 or more, and the 2.51 was probably a lucky five.

Some steps still pass 50 ms. In the overloaded run none of those used over 37 ms of CPU, so the rest was waiting, for a core or for the collector.
A new leader's first step, and a resumed job's, still look at every block of each open page, which takes 50 ms for 350,000.

## Answers first

At 400,000 machines, the first answer waited for [24 s](400000-real-agents.md), behind its gateway's whole report. With the real core in the simulator, meeting an agent takes 4 µs and adopting a lease 2.5 µs, so a report takes about 4.5 s of the lock.

| Option | |
|---|---|
| The leader meets all agents, and adopts their leases afterwards | This was the rule before. Answers still waited for every agent, and the adoption then had only a part of each tick. |
| The gateway sorts its report, with the agents that have answers first | Their answers follow the welcome, by when the whole report is in the sockets ahead of them. |
| **The gateway keeps most of its report back** | Built. It introduces an agent at once if that has an answer. Of the others it sends a sixteenth at a time, as the leader replies. |

No message changed, so it works with agents and leaders of 0.7.0. The leader now adopts each agent's leases as it meets it, which deletes the code that put that off. Behind a gateway of 0.7.0, answers therefore wait for the adoption too, which is about 0.3 s more for 40,000 machines.
New leases still wait until the last agent is met, since a block may be out with any of them. Agents have a lease in hand meanwhile.

Each adopted lease also asked every link whether it knew the job. With 32 gateways that took nearly as long as the adoption, and it is now asked once.
