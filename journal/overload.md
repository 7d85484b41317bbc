# Overload

**Problem.** A leader with more requests than it could take did not slow down, but stopped. Testers, who were models, showed it in four ways, and found two nodes that stayed at a job which they could not do.

Each figure is of one run, with three coordinators on three cores and a gateway on one. The machine's host took up to half of those cores' time, so the costs are too high.

| Load | 0.7.0 | Now |
|---|---|---|
| 40 clients wait for two sweeps of 500: accepted shards a second, before and during | 1,293 and 5 | 1,291 and 1,168 |
| The same with 200 clients | | 1,291 and 1,245 |
| The same with 40 clients of 0.7.0 | | 1,218 and 1,272 |
| 60 clients wait for those, and 50 submissions come a second: the leader's descriptors | all 3,000 | 1,209 |
| 4,000 submissions in a second, from ten programs: made; refused; in doubt | 873; 3,045; 82 | 4,000; 0; 0, in 27 s |
| 4,000 commands submit within 20 s | 190; 3,809; 1 | 3,999; 1; 0, in 64 s |
| The leader's links to the gateways fall to 50 kB a second: accepted shards a second, before and 30 s later | 1,184 and 104 | 1,938 and 2,513 |
| 1,000 clients wait for one job: the coordinators' time for each, in a second | most are told that the pool is unavailable | 250 µs, where the aim is 50 |

In the burst of commands, another analyst at the same address once waited 50 s. The bound on chores has only its test: no run with starved followers was made.

## Requests get a share of the lock

Every request that waited went in between two turns of the stepper, and a turn ends after 100 ms. So forty reads of a sweep, of several milliseconds each, left the votes next to nothing. Now the requests' turn ends too: after 2 ms, or a third of what they had waited.

One request for each turn of the stepper would be simpler. But a submission reads the ledger about seven times, and would then wait for a step behind every other request, seven times over.

## One kind of line

`api/lines.go` has one type for all that a request can keep from others: reads of jobs, changes, uploads, edits, and the tries of one change. It replaces three semaphores in front of the commit, and the separate turns for uploads and deeds. A change now takes its turn before its first check, where it used to take it after its last.

A line is fair because each analyst has only a few of its turns, and so only a few places in its shared part. A round robin would be fairer still, but the semaphores were there, and a caller can leave them when it hangs up.

A client that hears nothing for 2 s hangs up and sends again, which costs the leader two handshakes and leaves the client in doubt. So a request that queues gets signs of life. It gets them only while the log or its line moves, or else a pool with no majority could not be refused in five seconds.

A sign of life gives the client new patience. For a read that went too far: with slow followers, a leader showed life for a second as it lost its majority, and a fault run saw a `status` refused after 5.15 s. So a read gets new patience only once it has stood in line for over 2 s. That was not enough: the same run then saw 6.2 s, since reads showed life while they waited for those followers to confirm the leader. They now do so only if the leader itself is behind.

## Waiting clients

| Option | Why, or why not |
|---|---|
| Keep each set's totals up to date | Not built. A set's row also needs the dispatcher's forecast and a follower's opinion, and both go through all its jobs. Its totals differ by reader too. It was [built later](large-sweeps.md#totals). |
| Stream the news | It needs a new client, and those of 0.7.0 must not stop the pool either. |
| Share one answer among waiters | It helps only those who wait for the same thing. |
| **Wake a waiter at the end, and budget the reports of progress** | Built. It bounds the cost of all waiters together, whatever they wait for, and clients of 0.7.0 take the longer holds as they are. |

The budget is 50 reports of one job a second. A set counts as more, by its size. A poll used to build its view twice, and now does so once. New clients also leave out the list of a set's jobs until it ends. The cost is that progress bars move seldom in a crowd, at worst every 30 s.

Someone who may read only some jobs of a set is woken by those jobs. The set's own end came too late for them: 13 s, beside a thousand other waiters.

Each open request also had two timers that fired five times a second, one in the gateway and one in the leader. The gateway's requests now share one, and the leader's are woken by a revocation.

## A burst of commands

The first guess was that a burst of submissions fails at the leader. It failed before it got there, in three places.

- **In the gateway's handshakes.** They queued for up to 5 s, and a command waits for 2 s, so the gateway worked for callers who had gone. Analysts' handshakes now get a quarter of its processor. Beyond that it answers the first message with a TLS alert, which costs no cryptography. Only a client that has asked for this gets it, since one of 0.7.0 would try again at once.
- **In the gateway's connections to the leader.** It opens four at a time, and the queue for that had no bound. It now refuses beyond 128, or 256 for an address that has few.
- **In the client.** It opens eight connections at a time, and a call that waited for its turn took the pool for unavailable. With only the first two mended, 3,227 of 4,000 submissions from ten programs were still refused. Silence now counts as a busy pool while the client's other calls are answered, and three times after the pool has said that it is busy, unless it has since said that it has no leader. The cost is that a gateway which freezes in the middle of a crowd is given up later than in five seconds.

A gateway cannot see into a tunnel, so at first it was fair only between addresses. A client now shows a tag, which is one byte of a hash of its token. Both limits keep one reserve for tags that have had little, and a second for such addresses.
A flood that makes its tags up can use only the first. One analyst in 256 shares the flood's tag. This has only its tests: the burst of commands was not run again.

## Chores

No chore starts while 128 are under way, and none for sealing while 96 are. A job's step may start a few at once, so the bound can be passed by those. Values that would have been batched go through the log meanwhile. The cost is that chores which hang now hold up other jobs' sealing, once there are 96 of them.

## Thin links

The leader stamps each frame, and the gateway's heartbeat gives the last stamp back. That round trip includes the buffers, in which a thin link's backlog lies. An overloaded leader or gateway makes it long too, and a change of leader would then only add to the load. So a link counts as thin only while both its readers spend most of their time waiting for frames.

If it is a gateway's own link that is thin, the next leader fails too. The rule for [a leader that fails](judging-a-leader.md#the-rules-in-detail) then spaces the changes out, up to eight minutes apart.

## A gateway whose disk fails

It already passed on files that did not fit, and now does the same with those that it cannot write. It sends its agents away once, since each of their downloads would come from the leader. It stays ready, and takes back those that return: it may be the only gateway that they can reach. A disk that hangs is not noticed.

## The gate

The budget of votes goes by the leader's lock. But a pool can also be short of its log, its links or its processors, and the lock then looks idle. Every lease seemed late, and blocks shrank.
All those causes show as answers that wait. So each frame now says when its first event came, and the leader times its own log. While either wait is over a second, it cuts and rescues nothing, and blocks grow.

| Choice | Why |
|---|---|
| The wait is a frame's delay, less the least of late | The two clocks have nothing in common, and a far gateway must not look like a slow one. It covers the sockets' buffers, which a gateway's own count would miss. |
| It goes by the links that most agents are behind | Otherwise one sick gateway would stop the pool, and keep its agents' work from being rescued. |
| The budget stays | With the gate alone, the simulated surge was as busy. But a rush of two minutes then took 7.7 times the offered work for each accepted shard, against 5.6, since a gate shuts a whole lease too late. Gateways of 0.7.0 send no times, either. |
| No ceiling on the budget from the rate while behind | It was built and taken out again: see the last row below. |

These are `tidelab bench overload --of work`, with all five servers on one core of a noisy machine. The same program's calm rate differed by a factor of two between runs, so they show only that the target is not proved.

| Votes a second, calm and under the load | Before | With the gate |
|---|---|---|
| `--agents 700 --faster 3` | 3,010 and 2,570 | 5,000 and 4,340 |
| `--agents 2500` | 2,570 and 340 | 3,800 and 930 |
| Those two with the ceiling | | 3,620 and 2,620; 3,010 and 360 |

**A gateway that is short of its processor still collapses.** With 3,750 agents and a quarter of a core, its heartbeats come over 3 s late. Its agents take it for frozen, and their handshakes make it later still.
The gate cannot help, since that queue is in the agents' sockets. The runs were made before [agents learnt to rest](#a-storm-that-never-ended).

## Small entries starved the log

On separate hosts, a surge was 59% busy from 130,000 agents on, at 7,000 votes a second. Every acknowledgement took over a second, though the leader's lock was only 70% held. It began in the first seconds of the rush.

The log applies one entry in each step, and stores its writes before it asks for the next. So each entry waited for the steps of 32 links, and for a millisecond of any walk. Each commit also woke all the links that waited for room, and each of those took the lock.
The rush brought 600 enrolments a second, each in an entry of its own, and we infer that this was about all that the log could apply. It stayed full, and the links were not read. The simulator charges nothing for a turn at the lock, and so had not shown it.

The log's steps now go first. After a small entry the stepper waits for the next, if one is committed, and goes on so for up to 5 ms. Links wake only once there is room.
The benchmark's own count of the fleet, once a second, had taken 22% of the lock. A count is now reused for a second for each 40,000 machines. These were made together, and their gains were not told apart.

## A frame for each vote

In the next run on real hosts a commit took 16 ms, but most acknowledgements still took over a second. Every link's reader had a frame ready, and was waiting for the core to take the last.
A gateway sends what it has every 2 ms, which with 32 gateways was often one answer. A link got one frame into each round of the lock, and its socket held seconds' worth before the gateway noticed and made larger ones.

The reader now goes on, and joins the frames that wait. All links together take at most 4,000 steps a second in each direction, which adds up to 8 ms with 32 of them. One machine could not show the gain.

## A storm that never ended

From 185,000 agents on, that same run filled its gateway hosts' network. It then had 5,000 new connections a second for seven minutes, and was 1% busy.

Heartbeats were most of the packets: one a second to each agent, against a vote in half a minute. The leader now asks for a second between them for each 40,000 agents, up to the usual ten. An agent of such a fleet takes up to 30 s to leave a frozen gateway, but its leases are that long too.

And an agent that could not connect tried all 32 gateways with no wait between, so that each was always in a handshake. From its third time-out without a steady connection it now rests, for 4 to 8 s at first and at last for one to two minutes.
That cuts a stranded fleet's attempts about sevenfold, by our arithmetic. A refusal does not count, so a fleet is back as soon as ever after a restart. After a long cut of the network it can take two minutes. Neither change has been run on a full network.

## Three times the fleet

These are single runs of `tidelab bench overload --of work --agents 2000 --faster 2 --for 20s --server-cores 2`, on a machine whose other cores were busy. They differ by more than most changes do.

| | Votes a second, calm and under the load | Accepted under the load ÷ calm | Median acknowledgement under the load |
|---|---|---|---|
| As it is | 9,600 and 6,700 | 0.70 | 3.9 s |
| The same again | 10,400 and 6,800 | 0.47 | 4.6 s |
| A budget that is fixed at 8,500 by hand | 8,700 and 8,200 | 0.82 | 0.6 s |
| A ceiling from the rate while overloaded, rising e-fold in 10 s | 9,900 and 7,800 | 0.63 | 1.4 s |
| A ceiling from the rate while behind, rising e-fold in 20 s | 9,200 and 6,000 | 0.51 | 0.8 s |

We found three causes, and mended none.

- **The budget is too large.** It takes the lock's idle time to be worth 60,000 votes a second, so a burst follows each opening of the gate. The gateways then held up to 42 MB of answers. That raised the leader's heap to the size at which it is moved into huge pages, which took 17% of its time. The last three rows also paced that.
  Both ceilings shortened the queue, but neither raised the rate, and the first left a simulated surge 89 to 96% busy, against 95 to 98%. So neither was landed.
- **Newcomers need more votes.** With the fixed budget, a shard took 2.0 votes when calm, and 2.3 under the load.
- **The load ends in silence.** Two thirds of the fleet vanish without closing their sockets, and are drawn as confirmers until their heartbeats run out, 30 s later. The votes come back within five seconds, but their blocks stay open, so the rate was back in time in only one run. To doubt an overdue agent sooner did not help.

## A queue that grew too slowly to be seen

`TestFaultSearchesDoNotFloodTheLeaderOfAHugeFleet` came to fail, with answers that queued for 6 s. We blamed the probes, and six changes to those and to the budget did not help. Counting each kind of lease then showed two other causes.

- **The gate never shut.** Its meter forgave 50 ms in each second as the drift of a clock, and the queue grew by about that. It now forgives so much only once a wait has outlasted the gate by 5 s, as a clock's pause does.
- **Reopened blocks took two fifths of the votes.** They are old, and had a fifth of a fresh block's shards. They left their backlog by a share of the fleet's time, whatever the budget of votes. They now wait for that too.

| Of 36 seeds | Meet both bounds | The test's own seed | The longest queue |
|---|---|---|---|
| Before | 29 | 6.0 s | 6.0 s |
| Reopened blocks wait for the budget | 29 | 3.2 s | 6.0 s |
| The meter | 32 | 2.2 s | 5.3 s |
| **Both** | 33 | 1.5 s | 8.9 s |

Those counts are too close to prove the first change's worth. Letting the budget's debt grow without a bound changed next to nothing.
Blocks that have already left the backlog are sent whatever the gate says. On three seeds they kept the queue long, until the meter took it for a pause. A clock that runs 1% slow now shuts the gate for some seconds in every two minutes, if most agents are behind it.

## Changes held votes up in the log

With too many submissions, a vote took 2 to 9 s to commit, since up to 512 changes stood in the log before it. Only 32 do now, and the rest wait outside it.
A profile then had a fifth of the leader's time in signs of life. Each took the log's lock to ask for its status, so those of one round now share one.

These are three runs each of `tidelab bench overload --of submissions --agents 1000 --for 20s --server-cores 2`. The load goes by each run's own limit, which was 72 to 201 jobs a second, and reached only 1.5 to 3 times that.

| | Accepted under the load ÷ calm | Jobs made under the load ÷ the limit |
|---|---|---|
| Before | 0.50, 0.44 and 0.49 | 0.56, 0.58 and 0.59 |
| 32 in the log | 0.91, 0.85 and 0.86 | 0.60, 0.37 and 0.39 |
| And a shared status | 0.90, 0.80 and 0.74 | 0.26, 0.29 and 0.20 |

The rate was back within a second in all nine. The shared status shows no gain here: its runs found higher limits, and so had more load. Fewer jobs are made, and another fifth of the leader's time goes to the callers' handshakes.

## Twenty minutes of waiters

A coordinator's memory had risen from 587 to 734 MiB in such a run. We took heap profiles during `tidelab bench overload --of waiters --agents 300 --for 20m`.
Nothing that waiters hold grew: the leader kept about 1,250 descriptors and 4,800 goroutines, and a gateway 120 MiB of heap. The leader's memory went from 591 to 613 MiB, with one peak of 708.

A follower, which has no waiters, grew more: from 501 to 611 MiB. Its live heap rose by 35 MiB, of which 25 were the votes of the one running job, at about 60 bytes each, and most of the rest that job's list of batches. Its descriptors rose from 86 to 160, for files of the store, which keeps at most 1,000 open.
So memory is not flat while one job keeps growing, with or without an overload. We did not account for the follower's growth beyond its live heap.

## What a caller sees

Votes come before requests: while both wait, requests get about a quarter of the leader's time. Each analyst has only a few requests in work at once, so one analyst's flood delays the others little. A gateway with too many new connections turns away the flood's first. It tells callers apart by their addresses, and by one byte of a hash of their tokens, which the commands show. The rest queue.

The commands stay away for at least `retry_after`, and longer after each refusal in a row. Reports of progress come more seldom while many clients wait. Commands before 0.8.0 send `Tidepool-Show-Life: yes`, so a job that is submitted with that value gets an export of version 1.
