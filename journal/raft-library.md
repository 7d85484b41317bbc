# Which Raft, and how it is driven

## The problem

Three or five coordinators must agree on one log, fail over in well under 2 s, and be checked by a simulator that replays a seed exactly.

## The library

These figures are from the starting design's trials, and were not measured again.

| Library | Small records a second | Fail-over | Can be stepped |
|---|---|---|---|
| `go.etcd.io/raft/v3` | 1.6 million, p99 4 ms | 1.3 s, or 0.4 s with a 300 ms timeout | yes |
| `hashicorp/raft` | as fast | 2.3 s | no |

Stepping decided it. `replica.Node` wraps `RawNode` with asynchronous storage writes, and has no goroutines. Slow work waits on three lanes: disk,
machine and chores. The host gives each lane a goroutine, and the simulator runs them as events. So the simulator runs the product's code, locks included.

## Elections

Raft draws its timeout from `crypto/rand`. `cryptotest.SetGlobalRandom` pins that, but only inside a test, and for one seed at a time in a process.
So followers never tick Raft. The node keeps its own timer, and calls `ForgetLeader` and `Campaign`. That allowed two things which Raft's timer cannot do:

- When the leader's connections close, the election starts at once. PreVote makes a false alarm harmless.
- Members stand in turn, by name, in place of at random.

| From losing the leader to the next write | Killed | Silent |
|---|---|---|
| Real hosts on loopback, 20 times each: median, worst | 42 ms, 55 ms | 511 ms, 543 ms |
| Simulated, 50 ms round trip, 100 seeds each: median, worst | 397 ms, 626 ms | 875 ms, 1.14 s |

`go test ./internal/replica -run '^$' -bench FailOver -benchtime 20x`, and `go test ./internal/lab/poolsim -run Country -v`.

At first the worst simulated kill took 1.5 s, longer than any power loss. The news of the closed connection overtook a message from the dead leader, which
made a follower believe in it again. Real hosts had the same race, since entries have a connection of their own. A peer is now lost once all its streams have ended.

## What the library leaves to us

- **A leader with a stalled disk stays leader.** With asynchronous writes its heartbeats flow and its followers commit, but it applies nothing. It now hands over.
  The first rule, a second of writes that each took over 0.1 s, also fired on a healthy disk that three members had saturated. A write is now slow only below 20 MB/s.
- **Only a leader spreads the commit index.** If it is lost just after a change of members, the one with the longest log may not know of the change, and wait
  for a voter that is gone. Members therefore tell each other their newest committed membership, with the term in which they learnt it. The term matters:
  a member that advanced its commit index alone could tell a deposed leader that their logs agree. We found both by reasoning, not by a failing seed.
- **Raft never looks below its commit index.** After a rollback that nobody saw, a returning member would diverge in silence. The node compares, and stops.

## Changes of leader that nobody wanted

One run with 40,000 agents changed its leader unasked. We do not know why. Reading found two possible causes, and members now log their reason.

- **A busy machine counted as a stalled store.** Two seconds in one step under the coordinator's lock made the leader hand over, to one that would take the same step.
  Now only time in the store counts, and any other stall has 15 s.
- **Raft reads the log under the lock that heartbeats need.** On a straggler's first acknowledgement it read all that may be in flight: 32 MiB, or 0.5 s at 64 MB/s.
  It now gets two messages' worth from the disk for each acknowledgement.

## A leader that lags

Work once took 4.8 s to resume when the leader's traffic was only delayed. In the simulator, a lag just over the followers' patience was the worst.
The leader's late messages won a follower back between the candidate's PreVote and its vote. The candidate was then a term ahead, and nobody could win until the news had
been to the old leader and back. A follower that has been asked now ignores the lost leader for 240 ms.

| Lag each way | Longest pause in writes over 100 seeds: before | After | Seeds with a new leader, after |
|---|---|---|---|
| 200 ms | 0.70 s | 0.70 s | 0 |
| 400 ms | 1.73 s | 1.73 s | 20 |
| 500 ms | 2.11 s | 2.11 s | 45 |
| 550 ms | 3.33 s | 2.36 s | 77 |
| 600 ms | 3.60 s | 1.84 s | 96 |
| 700 ms | 3.35 s | 1.63 s | 100 |

`go test ./internal/lab/poolsim -run Lagging -v` runs two of these. Below 0.5 s the leader mostly stays, and everything is slow. It could measure its round trip and hand over.
We did not build that: a link that the leader's own entries fill looks the same, and the leadership would then go round and round under load.
