# The main runs on separate hosts

## The questions

One machine cannot answer these. The stand-ins for 400,000 machines need more cores than it has left beside the servers, and the targets name hosts of 8 cores.

1. [The simulated surge](surge-in-the-simulator.md) has no sockets, Raft, values or liars. With those, does one leader keep 400,000 machines 95% busy, and how soon does a new one take answers?
2. How many shards a second of the day's mix does a pool accept when each coordinator has 8 cores to itself?
3. What are the stretches of `field` and `field-maps` at full size, on real agents? On 32 cores those agents and the servers take the processors from each other, and the maps' agents alone need more than that.
4. Does a full `day` end, with its 100,000 stored jobs, its maps and the leader's death, and with every result right?

The first was tried on 16 hosts of 8 cores: one for the analysts, three coordinators, four with 32 gateways, and eight for the fleet. That is too few. These hosts pass their packets through a tunnel with one thread, which was full at 46,000 agents for each host.
So the smallest set-up has a host of 2 cores for each gateway, and 40 of 4 cores for the fleet. The second question needs about ten hosts.

The closing runs ask the first, third and fourth again of the code that is released, since the solver, the blocks, the gate and recovery have changed since. They use the same hosts as before, in three pools side by side.

## The surge

Each run found faults that neither the simulator nor one machine had shown. The busy shares are the stand-ins' own. No run's results have been checked here against a local run.

| Run | Hosts | Busy | Acknowledgements | After the leader's death |
|---|---|---|---|---|
| First (eb6554a8) | 16 | 59% from 130,000 agents, and 1% by 400,000 | all over 1 s | |
| Second (811330c2) | 76 | Between 98% and 48%, in swings of three minutes, and about 50% at 400,000 | most over 1 s | Answers in 1.0 to 1.7 s |
| Third (f90c9c09) | 76 | 99.8% up to 290,000 agents, 95% at 350,000, and 82% at 400,000 | 99% within 1 s | Answers in 1.1 to 1.8 s, and 90% of their rate in 4.6 to 11 s |

The ranges in the last column are the analysts' count and the stand-ins'. In the third run the whole fleet accepted 327,000 shards a second, at 3.1 times the offered work for each.
It was 64% busy in the minute after the leader's death, which lost 8 to 11 s of its time. The leader then had 6.3 GiB, and used 3.6 cores.

| Run | What held it back | What changed |
|---|---|---|
| First | Each newcomer's log entry waited for a whole round of the lock. | [The log's steps go first](overload.md#small-entries-starved-the-log). |
| First | Heartbeats filled the network, and agents then never stopped dialling. | [Fewer heartbeats, and agents rest](overload.md#a-storm-that-never-ended). |
| Second | A link got one small frame into each round of the lock. | [Frames are joined](overload.md#a-frame-for-each-vote). |
| Second | Each new job began with single shards. | [A hint lasts](surge-in-the-simulator.md#from-87-to-the-target). |
| Second and third | Fault searches sent about as many probes as there were new blocks. | [They have a share of the votes](surge-in-the-simulator.md#fault-searches-flooded-the-leader), since after the third run. |
| Third | Blocks stayed at their largest, as below. | They shrink sooner, since after the third run. |

**Why the third run fell to 82%.** The leader was not the limit: it took only 9,600 votes a second as the fall began, and had taken 35,000 earlier with no queue. But a vote then had 92 shards, so a lease lasted about 45 s.
A block waits for one lease and runs for another, two or three times over. That is most of the six minutes in which the fleet does one job for each of sixty analysts, and an analyst sends the next only after a seal.
So we infer that most jobs were all cut, and the fleet had nothing fresh. The simulator shows that state, but no figure of the real run counts such jobs.

Blocks shrank only while votes took under half of the leader's time, and a real leader's fixed costs kept it above that. The bound is now 70%. In the simulator that leaves the fleet as busy, and its last jobs end in 170 to 195 s, against 262 s. It has not been run on these hosts.

**The pool's own count was wrong.** It said that 37% of the slots were busy, since it counted one slot for each lease. A large block now counts as all the slots that it fills. `doctor` goes by another count, which was right.

**The end is slow, but not stuck.** Two minutes after the third run's analysts had stopped, 38 of its 105 jobs still ran. There were 23 after another 50 s, and 10 after 50 s more, when it was last seen. Those lacked only 384 shards in all, which is three of the largest blocks.
Meanwhile the batches that waited to be folded fell from 4.4 GB to 1.0 GB. So both long leases and the keepers' backlog delay a seal, and with it an analyst's next job. The runs in that tail were mostly checks of earlier seals. No run was watched until every job had sealed. A later one left three jobs unsealed, [probably for fault searches](surge-in-the-simulator.md#searches-held-seals-for-minutes).

**A fourth run** (9be28dfc) had 28 gateways and 25 hosts for the fleet, and was watched to its end. All 112 jobs sealed and equalled a local run. But it was 75% busy at 400,000 machines, against the third run's 82%, and its last job ended about seven minutes after the last submission.
At that size its 60 jobs lacked votes on only 26 million shards, of which 13 million had a first vote, and the fleet had 1.6 million slots. That fits the third run's guess: jobs spend most of their time ending. The leader's lock was held 68% of the time, at about 11,000 votes a second.
Its hosts were other machines, and its fault searches were no longer made smaller, so we cannot say which of those made it worse.

## The main job, the maps and the day

`field` had stretches of 3.13, 2.71 and 2.60, and 2.77 with the leader killed. The day was 99.9% busy, with 3.59 times the work offered as accepted, and a p99 of 4.7 shard times for small jobs. `field-maps` had 3.65, 3.78 and 3.56.
`field` and `field-maps` ran at 10cf1ae6, and the day at 8e17b615. Release 0.4.0 had 2.50 for a warm `field` job at 2.09 runs a shard, 4.39 for the maps, and 5.23 for `brisk`, on hosts like these.

- **`field` no longer loses its time to third votes.** A warm job took 2.13 runs a shard, but a stretch of 2.60. Its fleet was 93% busy at two thirds of its time and 77% at five sixths, and the last 1% took 28 s.
- **The maps' values lag.** In the first job the fleet was idle for the last 50 s. No core was full, so we blamed an upload's small window over a long round trip. With that mended, a first job took 3.73 in place of 3.65, and its result was not checked.
  The coordinators' network tunnels then took 78 to 90% of their one thread. They store every sum and serve it for the next, and did two fifths of the adding beside six keepers. So more keepers cannot help until sums on the way stay with the keepers. Giving added keepers four times a coordinator's share (17606471) gained nothing: 3.90 and 3.69, both equal to their replays. So that rule, of 88f1ea0d, is gone.
- **The first day ended after 200 s,** refused for lack of room on disks of 23 GiB that held 100 MB. A booking took no account of larger pages. The second day ran to its end. Its slowest variant had 0.89 of the mean, before a young sweep's blocks were let grow.

## The day's mix

The first two runs are of f5d93ca4, and the last of 17606471, with lean stand-ins 50 ms away, eight gateways and six keepers. No host's cores were full.

| `tidelab bench mix` | Accepted shards a second | Offered ÷ accepted | Small jobs' p99 | Slowest variant ÷ mean | Checked |
|---|---|---|---|---|---|
| `--faster 12` | 35,200 | 6.9 | 10.6 | 0.11 | All 6,195 jobs were equal. |
| `--agents 120000 --shards 6000000 --faster 6` | 23,400 | 15.7 | 11.0 | 0.05 | 2,089 were equal, and some sweeps had not sealed. |
| `--faster 7` | 24,400 | 5.8 | 9.9 | | All 5,989 were equal. |

Only the last kept small jobs within ten shard times, and all are far from 200,000. The fleet was 99% busy, so its work was under way in blocks that the morning was too short to accept.

## A study of two million shards

The valley has 8 by 7 cells of 200 m, and each year draws its flow and roughness. It ran at 207acaca on eight hosts of 8 cores, with two gateways.
The floods took under five minutes. Pricing them took fourteen, at 90 to 130 shards a second, since each of a shard's 20 small files was a request to the leader. With [parcels](reading-kept-files.md) (17606471) they took under half a minute.

`flood verify` begins with the pricing, whose shards make their floods again. It counted those shards like any others, and so forecast 14 hours on 8 cores. We took that for a fault and stopped it after six minutes, and then began it again. It matched after 62 minutes.

## The closing runs

`field`, `day` and `surge` ran side by side at 79eb6543, and [the manual](../docs/performance.md) has their figures. Every result was right, and most figures were worse than before.
The physical hosts were crowded. Since their start, the machines that we looked at had lost from 0 to 60% of their time to other tenants.

- **The day's 4.47 is mostly the fleet's.** Its eight hosts ran 1.37, 1.34, 1.14, 1.36, 1.41, 1.14, 0.33 and 0.51 million shards, in much the order of the time that they lost. That is 78% of eight sound hosts' work, which would make it 3.5.
  We first suspected the young sweeps' blocks. But `tidelab sim day --agents 4000 --stored 0` gives 3.05, 3.03, 3.01 and 3.00 runs a shard at 8e17b615, 2b0a1fc7, 899f21c9 and 800e7fb0.
- **`field` lost its time in the tail.** In the third job a late catch reopened 53 shards, which took 14 s. The fourth waited 53 s for its last shard, and we did not find which machine had it. The fleet's hosts had lost a tenth to a quarter of their time, so we cannot tell those from the dispatcher's last changes.
- **The surge's new leader had lost a third of its time,** against a twentieth for the old one. One gateway had lost 60%, and `doctor` said that it did not answer.
- **The surge's last job stood for four and a half minutes** with every shard accepted and the fleet idle, and then sealed. No keeper's task was under way. That fits a fault search that waits for its deadline, but we did not read the job's status. `doctor` said only that nothing had moved.

## By turns at half size

`tidelab bench field --agents 20000 --shards 1000000 --faster 5 --jobs 3 --real-time-rules` gave these stretches. The machine's host held back 10 to 25% of its time in the first pair.

| Turn | 0.7.0 | 899f21c9 |
|---|---|---|
| First | 4.18, 3.71, 3.16 | 4.25, 2.84, 2.82 |
| Second | 4.95, 3.65, 2.91 | 3.74, 2.79, 2.80 |
| Third | 3.65, 2.81, 3.42 | 3.90, 2.95, 3.74 |

The last job took 2.97 runs a shard, so a later job can still pay for a third vote on nearly every shard.
