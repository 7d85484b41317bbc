# Durable votes a second

The aim was twice the records a second of 3-node etcd or NATS JetStream with sync always. NATS is the faster, at 58,000 to 68,000.
The pool made 64,000 to 85,000 votes durable. Profiles showed the leader's one mutex held nearly all the time, about 10 µs a vote.

All figures are from `tidelab bench votes` on 32-core AMD EPYC virtual machines, with 3 coordinators, 2 gateways and the fleet on
one machine. Each table is from its own machine, and machines differed by up to 20%, so compare only within a table. Most rows are
one run, and runs of one build differ by about 8%.

## First tries

These were on several machines, before any change below.

| Option | Votes a second |
|---|---|
| 2,000 agents with one slot | 50,000 to 53,000 |
| 256 agents with 8 slots | 63,000 to 77,000 |
| One goroutine owns the core, in place of the mutex | 45,000 to 58,000 |
| The same, locked to a thread | 11,000 to 22,000 |
| One entry under way, not three | 61,000 to 85,000 |
| `GOGC=400` | 49,000 to 70,000 |

The locked thread was the clue. It answered so promptly that frames became tiny, and each frame costs system calls and
wake-ups, which are dear on a virtual machine. Batches that wait for no timer grow only when somebody is slow.

## What we tried next

256 agents with 8 slots, 400,000 shards. The rivals were switches in one build, which was not kept.

| Option | Votes a second | Coordinators' CPU | Gateways' CPU |
|---|---|---|---|
| Fewer pointers to follow (below) | 95,000 | 29 s | 37 s |
| and 128 MiB of garbage allowed between collections | 100,000 | 29 s | 33 s |
| **and 2 ms between a busy sender's frames** | **147,000** | **16 s** | **22 s** |
| The last, with huge pages for the heap (`madvise`) | 140,000 | 18 s | 21 s |
| with an owner goroutine | 132,000 | 19 s | 32 s |
| with an owner locked to a thread | 146,000 | 19 s | 31 s |
| with that owner and huge pages | 162,000 | 17 s | 26 s |
| with huge pages and one entry under way | 151,000 | 15 s | 21 s |
| with huge pages and 512 MiB of garbage | 144,000 | 18 s | 22 s |
| with huge pages and `GOMAXPROCS=8` | 152,000 | 16 s | 17 s |

What is under the lock is bound by cache misses, not by instructions. So a lease now lies inside its task and names its own block, a
page is searched without reading its blocks, a draw no longer searches the agent's leases, and a value of up to 128 bytes is logged
without first looking up whether it is new.

The gap between frames (`wire.Pacer`) is on all three busy senders: agents, gateways and the leader. A sender that has been quiet
does not wait. The locked owner with huge pages was best in its one run, by about as much as runs differ. It costs more CPU, a second
way into the core, and a trick that depends on where Go puts its heap, so we kept the mutex.

## Ordinary load

With 1,000 agents and about 4,500 votes a second, the coordinators' CPU did not fall with the gap between frames. Their cost is by
the log entry: three syncs, and Raft's messages. So small entries also keep 5 ms apart. Old and new, in turn on one machine:

| | Before | After |
|---|---|---|
| `quick --shards 25000 --agents 1000`, warm: coordinators' and gateways' CPU | 27.7 s, 14.4 s | 12.6 s, 9.7 s |
| its stretch | 2.19 | 2.14 |
| its vote to acknowledgement, p50 and p99 | 2.9 ms, 8.3 ms | 8.3 ms, 16.6 ms |
| `steady --shards 200000`: vote to acknowledgement, p99 | 145 ms | 51 ms |
| `empty`, cold and warm | 7.9 s, 6.6 s | 6.2 s, 5.3 s |
| `votes --shards 500000`, 256 × 8 | 80,000 | 123,000 |

The price is 5 ms on an acknowledgement, for which no slot waits, since an agent holds its next lease already.

## The fleet's shape

On the machine where NATS made 57,700 and etcd 22,900, with 600,000 shards:

| Agents × slots | Votes a second |
|---|---|
| 256 × 8 | 124,000, 135,000 |
| 96 × 8 | 141,000, 146,000, 152,000 |
| **64 × 16** | **144,000, 155,000, 154,000** |
| 48 × 16 | 153,000 |

The benchmark uses 64 × 16. That allows 4,096 answers in flight, as many as the peers get, on four times their connections.

On another, busier machine, the default 1,500,000 shards gave 88,000, 85,000 and 87,000, beside 45,400 for NATS and 18,600 for
etcd. That is 1.9 times, where the shorter runs gave 2.5 to 2.7. The leader took 19 µs of CPU a vote there, against 11. We have not
separated the machine's part in that from the larger job's.

## Wrong guesses

- **The collector.** It is prominent in every profile, yet giving it room gained 5%, and four times that room nothing more. Package
  `heap` stays because it also lets a large heap have a smaller percentage, which the memory limits need.
- **Address translation.** Cache misses in a virtual machine suggested huge pages. Alone they gained nothing.
- **Ticket ciphers.** They looked worth moving out from under the lock, but sealing was 2% of the time there.
- **No timers.** The first design was proud of having none. The one gap gained more than all else together.

## What is left

The mutex is still the limit, at about 6 µs a vote: a third each for taking answers and for drawing, and a quarter for counting.
At 22,000 blocks a second the p99 of an acknowledgement was 51, 133, 51 and 56 ms in four short runs, against an aim of 50.
The median was 12 to 14 ms. We have not found what makes the slow ones slow.

## Five minutes, on quiet machines

Slow acknowledgements had two causes. All members flushed their stores at the same moment, into many small files: see [storage-engines](storage-engines.md).
And the ledger's checkpoint holds the lock for 7 to 14 ms each second. Checkpoints every 0.1 s and every 10 s were both worse, so that one stays.

| `tidelab bench steady`, in turn on one host | p99 of an acknowledgement | With the leader killed |
|---|---|---|
| Before | 72, 43, 43 ms | 51, 66, 51 ms |
| After | 47, 47, 47 ms | 47, 47, 47 ms |

The first run before had a busy host, so the calm figures show no gain. Most of the earlier miss was the shared machine that it was measured on.
The same goes for the peak rate: in turn with NATS, the pool made 2.25 to 2.3 times its records before, and 2.3 to 2.4 after.

## After the dispatcher that forecasts

The rate fell by 29% from release 0.2.0. Commit 8facbeb is the last before the changes below. A profile from a busy machine showed the lock 31% busy, so we suspected too few leases sent ahead,
third votes, or the agents. That was wrong. On a quiet machine the leader spent 5.5 to 5.7 s of every 6 under the lock, and a shard took 2.002 runs.

Over half of that was the dispatcher. An agent with 16 slots holds 32 leases, and each vote read them all several times, with their tasks:
to start the next one, to see whether a first vote fits, and to forecast the queue of the agent drawn. Now a bound from one lease answers
the last two when the agent is surely in time, and the first reads one cache line of each lease. No decision changed, nor any transcript.
The ledger also finds a block in an even page without a search. We did not time these apart.

| In turn on one host | Votes a second | NATS JetStream |
|---|---|---|
| First host: 0.2.0 | 141,700, 148,300, 148,700 | |
| before (both profiled for 6 s) | 104,800, 107,900, 101,200 | 60,100, 61,200, 65,000 |
| Second host: before | 91,800, 91,600, 97,000 | |
| **after** | **108,400, 109,100, 109,700** | 55,200, 58,000, 53,200 |

That is 19% more, and 1.9 to 2.1 times NATS, so the aim is not safely met. What is left under the lock is spread thinly. The next step
would be to check each answer's MAC and hash before taking the lock, where they took 9% of the time on a busy machine.
