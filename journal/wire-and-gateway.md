# The wire, and what a gateway takes off the leader

40,000 agents sit behind NAT and office proxies, and the quick run gives a shard 200 ms. So an agent must dial out, get
its next lease within milliseconds, and cost the one Raft leader nothing while it has nothing to say.

## Transport

These figures are from the starting design's trials, on one core. They were not measured again.

| Option | Round trips/s | Memory a connection |
|---|---|---|
| **WebSocket, protobuf frames** | 46,000 | 25 KiB |
| gRPC | 34,000 | 42 to 57 KiB |
| HTTP POST | 29,000 to 34,000 | |

A WebSocket also passes `CONNECT` proxies and nginx, which `packaging/check-guide` shows with tinyproxy and nginx.

## Measured here

`go test ./internal/gateway -run '^$' -bench Answers`, with `GOMAXPROCS=4`. The gateway is its own process, between scripted
agents and a leader that only acknowledges. The 32-core machine had a load of 85 to 135 from other work, so only processor time
and memory mean much. Each rival is a change of one line, named below. They ran in turn.

| Design | Gateway's µs an answer, 682 sums, 200 agents |
|---|---|
| **Batch whatever queued during the last write, and gather its writes below TLS** | **87, 84, 83** |
| No gathering (`corked` stays false) | 92, 92, 87 |
| One event a frame (`nextBatch` stops at one) | 91, 95, 93 |
| The first, with 8 sums | 58, 53, 50 |

| Design | KiB an agent at 10,000: at rest, and peak with every agent answering flat out |
|---|---|
| **The HTTP handler returns, and a new goroutine reads** | **41, 59** (37, 60 in an earlier run) |
| The handler's goroutine reads (no `go` before `runSession`) | 50, 74 |

The second misses the 64 KiB limit. It keeps the request alive, and the stack that the TLS handshake grew.

**A wrong guess.** The WebSocket client masks and writes 4 KiB at a time, so the link looked like the bottleneck, and batching like
the cure. Batching gains 9%, and gathering 6%. The profile is flat: system calls are 28%, most of them on the agents' own sockets,
and checking a value is 11%. So the target of 100,000 answers a second takes 5 to 9 such cores, not a few. The full run needs about
20,000 a second in all, and gateways add up, so we stopped there. Batches stay, as they also cut the leader's turns at its lock.

With no timer in the batch, a lone agent's round trip through the gateway was 176 µs at the median. A busy sender has since been given a gap
between frames, which mattered far more in a whole pool: see [throughput.md](throughput.md).

## Choices that were reasoned, not measured

- **Leases pay for answers.** A fixed rate is too low for 256 cores on empty shards, or too high for a flood. Each lease grants
  tokens, and the rest is a trickle. Acks grant none: a flood would feed on the Acks that it caused.
- **A bad value becomes a released lease.** Closing the connection was the first idea. But a value may be bad from one flipped bit
  in the agent's spool, and the agent would then send it after every reconnection, for ever.
- **Memory for a large value is reserved when its frame passes 256 KiB.** Reserving when it is asked for lets agents that send nothing
  hold it all. Reserving piece by piece can deadlock.
- **Fields are counted before they are decoded.** Two bytes decode to a whole answer's struct, so a frame within its size limit could
  grow some seventy times.
- **A gateway links to every coordinator,** so a new leader needs no dial or handshake. It closes the link of one that it stops
  following, which would otherwise keep sessions that get no events.
- **A late timer excuses the agent.** After a pause of the gateway, its timers fire before its readers run, and it would drop everyone.
- **Agents stay while there is no leader,** so an election causes no storm of handshakes. They are sent away only after 30 s
  without any coordinator, since another gateway may then be better off.

## Slow peers

Large values shared 1 GiB, and a sender had to average 8 KiB/s from its frame's start. So a fast start was a licence to stall: 250 MiB
bought almost nine hours, and four such senders stopped every other large value. The same reading found two more of the kind. An API
answer had no write deadline, so 2,048 strangers who never read could close the API for good. And downloads outlived their session,
so reconnecting gathered them without limit.

An honest slow link cannot be told from a hostile one, so any rule that lets the first always finish lets the second hold something.
The options were reasoned, not measured:

| Option | Why not |
|---|---|
| Stop a fast start from earning credit | Kept, but not enough: 8 KiB/s is cheap, and 50 MiB of it lasts nearly two hours. |
| Raise the least speed | It shuts out slow volunteers even when there is room. |
| Spool frames to disk | It only moves the limit, and costs an open file for each sender. |
| Drop the slowest whenever memory is short | In a crowd of equally slow honest senders, each is dropped in turn and none finishes. |
| **Slow frames yield only while another waits, and a quarter of the memory is a lane where they may finish** | A hostile sender can keep that lane, which matters only while memory is short. |

At the real limits, on one machine, 16 scripted agents each sent 70 MiB and then 10 KiB/s. Six seconds later another sent a value of 1.2 MB.
Before, it had not passed after 30 s, when the trial ended. Now it passes after 6.6 s, three of the 16 are dropped, and the next two values take 7 and 13 ms.

A waiting frame asks afresh each second, at the cost of its place in the queue. Otherwise frames that asked for their whole limit
during a shortage would block the queue long after it.

**A wrong belief.** The WebSocket library's `Read` fills the whole slice before it returns, so reads of 16 KiB hid three quarters of a
slow frame's heartbeats. It also reports a connection's end in mid-frame as the frame's end. That is harmless here: a frame cut short is unreadable, or says less.

## A frozen gateway

An independent fault run saw all progress stop while two of three gateways were paused. Restarts had gathered 102 of 104 agents on one of them,
since an agent stayed wherever it had last been welcome. Alone, the stall lasted 30.2 s: three heartbeats. Our own fault runs set no limit on it.
A rolling upgrade of two gateways gathers a fleet in the same way. The options were reasoned, and only the last was built:

| Option | Why not |
|---|---|
| A shorter heartbeat | Ten times the idle traffic for 3 s, and a volunteer's every hiccup would cost its leases. An operator can still choose it. |
| Leave a gateway that is slow to acknowledge | An overloaded or leaderless pool looks the same, and would get a storm of handshakes just then. |
| The leader tells crowded gateways to shed agents | It needs new frames, and does not know which gateways each invitation names. |
| **Each agent goes back to its first gateway, once `/readyz` there says yes** | A frozen gateway still holds its own share of the agents for 30 s. |

Asking comes before leaving, as a gateway that is cut off accepts connections too. The wait between questions grows with the time away, so one that is
gone for good, or ready but full, costs each agent a try in five minutes.

**Going home made a restart of all gateways worse.** Agents landed anywhere, and three in four then moved again. `tidelab bench reconnect`, three runs of each in turn with the old code:

| | Gateways' CPU in that job | KiB a connection | 99% are back | Runs a shard |
|---|---|---|---|---|
| Agents stay where they land (nine runs) | 94-120 s | 49-52 | 4.4-6.3 s | 2.13-2.20 |
| They go home | 216-243 s | 69-77 | 7.5-18.6 s | 2.25-2.32 |
| and try gateways in rounds that start at home | 191-201 s | 68-72 | 4.9-5.4 s | 2.24-2.27 |
| **and first try again the one that hung up** | 138-154 s | 54-61 | 5.4-5.5 s | 2.17-2.25 |

We had guessed that the waits between dials scattered them. But the gateways were back within the first wait, and the first dial skipped the one just lost.
What is left is the price of an even spread. On 88 machines, with 40,000 agents, the flood job took no longer when a gateway was killed and came back.
Before these changes that job had taken a stretch of 2.19 warm, and 2.72 cold with its leader killed twice and its runs a shard at 2.56.

## The limits on slow peers in 0.3.0

An agent or client on a slow link is served for as long as its gateway has room. When room runs out, the slowest give way.

| What a gateway's peers share | A peer is always cut off if | When it runs out |
|---|---|---|
| 1 GiB for values of over 256 KiB | it falls 30 s behind 8 KiB/s | Senders that take over 10 s for their next quarter yield, largest first. They move to a separate 256 MiB for slow senders, where they may finish. If that is full, they are disconnected and send again. |
| 64 MiB for agents' opening messages of over 20 KiB | it takes 15 s | The same, after 3 s |
| 2,048 API requests | it sends nothing of a body for 30 s, or reads nothing for 5 minutes | A new request ends the one that is furthest behind 8 KiB/s, if that is over 1 s. Waiting for the leader does not count. |

An agent has at most 8 downloads, which end with its connection. A peer that spends real bandwidth can still compete for all of these.
