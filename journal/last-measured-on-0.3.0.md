# Last measured on 0.3.0

The next release changed the dispatcher, the way of values and the trust rules, and there was no time to measure everything again.
These figures are of release 0.3.0, and say nothing sure of a later one. `git show 9ee8d5f:docs/performance.md` has all of them, with their methods.

| What | Command | Figure |
|---|---|---|
| Durable votes a second, in batches from 64 agents | `tidelab bench votes` | 147,100, or 2.8 times NATS JetStream's single records |
| The same, with 682 sums | `--sums 682 --shards 500000` | 40,700 blocks a second |
| 2,000,000 near-empty shards | `tidelab bench empty` | 1.9 to 2.1 s |
| The leader and a gateway killed in mid-job, on 2,000 agents | `tidelab bench failover` | progress paused for 0.16 to 0.24 s |
| 30% of the agents vanish | `tidelab bench exodus` | 1.03 to 1.40 times what the lost speed explains |
| Real pools of 2,000 agents, warm | `tidelab bench quick`, `offices`, `field` | stretch 2.11, 2.60, 2.50 |
| `field` with the flood model, on 18 to 700 machines | `tidelab bench field --job` | 2.47 to 2.61 warm, and 3.25 cold |
| The longest pause there, with the leader killed and a gateway frozen | `--faults` | 0.7 s on 18 machines, 1.5 s on 100, 5.9 s on 700 |
| `status` there, at p99 | | 22 to 57 ms, and 0.4 s on 700 machines |
| `field` with the test kernel, on 16 machines | `tidelab bench field` | 2.7 to 2.9 warm |
| `brisk` on 17 machines | `tidelab bench brisk` | 43.0, 51.7 and 50.3 warm, and 54.5 cold |
| Simulated, warm | `tidelab sim stretch field`, `offices`, `full`, `terrain` | 2.60, 2.24, 2.15, 2.60 |
| Simulated, on 400,000 agents | `tidelab sim stretch full --agents 400000` | 2.33 |
| BOINC's fixed quorum, and its adaptive replication, simulated | `quick --policy fixed-2`, `--policy boinc` | 2.13; and 1.19, with 2 of 3 results wrong |
| A replay and an audit of 2,000,000 shards | `tidepool replay`, `tidepool audit` | 216 to 226 and 2.2 to 2.4 CPU-seconds |
| Running a shard in a child process | `go test ./sandbox -run none -bench Isolation` | 0.26 ms more, or 3 µs in a batch |
| An idle agent | `tidepool agent` | 33 to 46 MiB, and 50 ms of CPU a minute |

## The outside check

A second checker, written from these pages alone and kept outside the repository, recorded a pool on nine virtual machines. It had three coordinators, 400 agents like those of `field`, and jobs of flood maps among others.
The pool met 20 faults: power loss that drops unsynced writes, partitions both ways and one way, a killed, paused or slow leader, full disks, an emptied disk and a replaced machine.
It sealed 536 jobs, and broke none of the 28 claims that were checked. One is that reads and writes of a job's name are linearizable, across clients, gateways and leaders.
Work resumed within 1.6 s of each fault that left a majority, and the slowest `status` took 4.2 s.

On one machine, with 2,500 agents, that checker also kills the leader during or just after a stop, pause, resume or cancel, and cuts a leader off while its successor takes writes.
No answer was stale, every cancel held, and every other job sealed with the hash of its replay. It does catch a planted bug, in which a read skips the round of heartbeats.
