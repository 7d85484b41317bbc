# Lighter votes

This follows [the-cost-of-a-vote](the-cost-of-a-vote.md), and has the same targets: 130,000 single votes a second, at 7 µs of the leader's lock, 35 µs of its CPU and 60 µs of a gateway's.
A snapshot at the peak of `field` should also carry at most 500 MB, and the coordinators should write at most half of what release 0.3.0 does.

## How we measured

The fleet simulator's own state pushes the leader's out of the caches, and a real pool of 40,000 agents needs a cluster. So `go test ./internal/coordinator -run none -bench FlatOut`
steps a core through 1,500,000 votes of a new pool, with 40,000 agents that have almost no state of their own. Its profile has the shape of a real leader's.

One program took from 14 to 28 µs a vote there, as other work on the machine came and went (a load of 60 to 170). Two copies that ran side by side, on two cores each, agreed within 1%.
So every figure for the lock below is from such a pair, and only its ratio means anything. Each is one pair, unless it says otherwise.

## The lock

A new pool's leader is the harder case. When it is overloaded, answers wait in the gateways, and every agent seems late. So each draw took all its eight tries, and read every lease and task of each agent that it tried.

| Option | µs a vote, without and with it | |
|---|---|---|
| A block in 256 bytes, not 576 (8fc113c) | 25.7 and 27.5 | Chosen, for its memory alone |
| An overloaded leader sends an agent's next lease with its acknowledgement, and not before (3ad575e) | 18.4 and 16.4, in a warm pool | Chosen. It also saves the gateway a write. The simulated stretch of an overloaded pool was the same. |
| It takes the first candidate of each draw (3ad575e) | 15.3 and 12.4, without ticks | Removed (550c160). More leases had to be moved: a warm job took 3.3 runs a shard for 2.85, and was no sooner done. |
| It ranks candidates by two numbers that each agent keeps (2bc0c08) | 28.4 and 23.0 | Chosen, at 2 to 3% more runs. All draws have since come to forecast in that way (1e1186b). |
| One way to prefetch for all batches, in 130 fewer lines (a4e7753, c3895e5) | 17.3 and 16.8 | Chosen |
| No prefetching for draws (a4e7753) | 16.3 and 21.2. Once draws read no leases, 17.1 and 19.0. | Put back (c3895e5) |
| No prefetching for the straggler check (a4e7753) | Nothing flat out. But on a real `field` leader, finding the tasks' agents took a ninth of the lock's time. | Put back (1b15d22). Ticks in `BenchmarkLeader` went from 9.8 to 8.6. |
| Larger entries in the index of tasks, one allocation for a draw's candidates, and no look at a line that a lease joins at its end (2bc0c08) | 21.9 and 20.9, together | Chosen |
| A task's leases lie apart from it (4dd9ae1) | 15.0 and 14.3 | Chosen. A task that waits for its confirmation takes 530 bytes, not 700. |
| The ledger writes straight into the store's batch (9c44f7d) | No change in the leader's CPU time in `bench votes` | Chosen, to be rid of a list of delayed writes |
| **All of these**, three pairs | **21.9 and 14.2; 22.8 and 14.3; 23.9 and 16.5** | |

## The store

We expected to need a new format. But a block with two votes takes 141 bytes in protobuf, of which 32 are its hash, and we counted 95 for a layout made by hand.
The cost was in writing blocks many times, so the format stays as it was.

| Change | Gain |
|---|---|
| A page is written whole only when its patches have outgrown it (8bb91a0) | It had been written after every 64 patches, and after any change once it was done. A vote in a page that was done now writes under 1 KB, not 70. Not timed apart. |
| Pebble's fastest compression (017ab52) | Three coordinators of one small pool had a setting each. Their stores took 46 MB with none, 34 with this, and 33 with Zstandard. |
| A page is written whole when seven eighths of it are settled, and not when all is (68f47fc) | A few slow blocks had kept three copies of all the others in the store. What a snapshot would carry at the peak of a cold `field` job fell from 568 MB to 514. In the simulator, three quarters or five eighths left the peak as it was, and more behind after the seal. |
| A checkpoint's keys come in order (3afb159) | Putting them in Pebble's table had taken 2.3 µs a vote, on every coordinator. Not timed apart. |

## Memory

Garbage could come to twice the live heap. But a collection costs only in proportion to what holds pointers, and the votes of pages that are done hold none.
So it now goes by that part, up to 1 GiB (8701745). With the smaller blocks, a follower's peak in a cold `field` job was 2.1 GiB, and it fell to 1.2 GiB at the seal. In an earlier run, which had faults, followers reached 3 to 4 GiB. The two changes were not measured apart.

## The gateway

Half of a gateway's time goes on writing to agents: at the pace of `field`, 3.7 writes for each vote, of which heartbeats are the most.

- **Heartbeats go in rounds** of 20 ms (19cefc8), so that one thread wakes for hundreds. Two gateways of one pool had them, and two did not.
  Flat out they took 69 and 71 µs a vote, against 89 and 99. In `field` they took 166 and 195, against 194 and 210. Each had a machine of its own, and those differ, so this is rough.
  On cores that were never idle the gain was 3%.
- **Frames of over 256 KiB are gone** (2f805f0). Only version 1 of the rules asked for them. With them went 300 lines that shared out memory among slow senders.

## On separate machines

`tidelab bench votes --agents 40000 --slots 2,4,4,8 --sums 682 --shards 1000000` ran once for each build, on one cluster and with the same machine leading: three coordinators of 8 cores, four gateways of 4, and the fleet 50 ms away.
The figures are for the middle 70% of the votes. Neither job was replayed. The later build has other changes of that hour too.

| | Before (3617d26) | After (1b15d22) | Target |
|---|---|---|---|
| Votes a second | 30,500 | **43,900** | 130,000 |
| The leader's lock, for each vote | 30 µs | **21 µs** | 7 |
| Its CPU in all | 71 µs | **58 µs** | 35 |
| A follower's | 18 and 21 µs | 21 and 23 µs | |
| A gateway's | 87 to 115 µs | **62 to 79 µs** | 60 |
| A gateway's writes | 1.6 | 1.2 | |
| The leader's memory | 3.4 GiB | 2.6 GiB | |
| A follower's | 2.3 GiB | 1.4 GiB | |
| `status` at p99 | 174 ms | 296 ms | |

The earlier entry's 49,000 was for `brisk` in single shards, on other machines, so it cannot be set beside these. On a third cluster, a build from half-way made 31,700.
Followers spend a little more, since they now collect more often, and compress. We did not find why `status` was slower: it took 102 ms on that third cluster, and 33 to 60 ms there during `brisk`.

Two cold `field` jobs ran at full size, one for each of the last two builds. In the second, a follower was killed in mid-job, and started again 60 s later.

| | Measured | Target |
|---|---|---|
| That follower was ready again after | 12.4 s, from the log. It had taken 32 s. | 30 s |
| Bytes that all coordinators wrote | 15.7 and 15.9 GB. They had written 19.1. | half of release 0.3.0's |
| What a snapshot would carry, at the highest of samples 10 s apart | 514 MB, and 370 at the seal | 500 MB |
| The store's folder at its peak | 466 MiB. It had been 700. | |
| The leader's memory at its peak | 3.4 GiB | |

Release 0.3.0 was not run at that size. It writes each of the 4.6 GB of values twice on all three coordinators, and with the votes that should come to 35 GB or more, of which 15.9 is 45%.
At an eighth of the size, on one machine, it wrote 5.75 GB and this build 3.32, which is 58%. The costs that go by time, such as syncs, weigh more there.

A sealed job's votes stay in the store for rechecks. So a later job's snapshot has those 370 MB besides its own, and misses the target by far. Compressing the snapshot would be the next step.

## Wrong guesses

- **That blocks without pointers would speed up the lock.** The ledger is a seventh of its time, and its reads were prefetched already.
- **That the votes' encoding made the store large.** See above.
- **That an overloaded leader's forecasts are worth nothing.** They are all too late, but they still put the agents in the right order.
- **That the benchmark which showed no need for a prefetch had spoken for every load.** An overloaded leader gives straggler checks a tenth of its time, whatever they cost.

## What is left

No function but the prefetch has over 4% of the lock's time. A vote still reads a hundred or so lines of memory, in a task, its leases, two or three agents, their workers and a block.
To halve that, those would have to be flat arrays, which would make the policy hard to change. Or several dispatchers would each need a part of the fleet.

Beside the lock, the leader checks the value of every vote, though it keeps only the first for each block. To skip the others would save about 2.5 µs a vote, at the price of a table that all links share.
A gateway would save a write for each vote if acknowledgements waited for the next heartbeat, but agents would then hear up to a second later that their work is safe.
