# A leader with thousands of jobs

## The problem

Ten sweeps of 500 variants left a real fleet 8 to 41% busy, and after a leader's death the coordinators deposed each other for over a minute. Lines kept jobs that had not begun out of the way, but a sweep's variants all begin. Each tick, each submission and each agent that connected then went through all of them, and so did each job that a new leader took on. `tidelab sim day` showed the same: a tick took 15 ms, and a real leader has one every 10 ms.

## The design

- A job with shards to cut either has its turn or waits in the line of its kind (`turns.go`, `queue.go`). The next moves up at the moment when the last is first cut.
- Each job says when it should next be tended (`agenda.go`). One that waits with no block out is dormant. A tick tends at least eight, so a pool with few jobs behaves as before.
- A new leader gives a work only to jobs with open blocks or searches, and to the first of each line.

| Option | Verdict |
|---|---|
| Drop a variant's work between its turns | Not built. Each turn would repeat its fault searches, forget its crew, and have gateways end and announce it. |
| Turns so long that few variants have blocks out | Not built. On 40,000 agents one turn would be a whole variant, and a sweep could not be stopped early. |
| A fixed ring of jobs | Used for sealers, whose folds can wait. Not for straggler checks, since a large job's would come in bursts. |
| **Dormant works, and a heap by due time** | Chosen |

## What each change gained

These are single runs on a busy machine. The first table is of `sim day --agents 2000 --stored 0`, and each row includes those above it.

| Change | Commit | Tick | Submission | Taking over | Leader in all | Small jobs: p50; p99; p99 in the exodus |
|---|---|---|---|---|---|---|
| Before | 15849d60 | 14.9 ms | 8.7 ms | 884 ms | 149 s | 2.2; 9.6; 21.8 |
| Turns and the agenda, with shared surveys | 28876dc0, 3a671ca3 | 5.0 ms | 0.17 ms | 35 ms | 54 s | 2.3; 9.1; 21.2 |
| A sweep is hurried as one job | bf4edd31 | 4.7 ms | 0.13 ms | 42 ms | 52 s | 1.6; 8.5; 21.8 |
| Sealers in turn, and a tiny job's cost from four timings | 647f85b3, ac37e945 | 1.5 ms | 0.10 ms | 44 ms | 24 s | 1.6; 8.0; 10.6 |

The agenda alone did not end its run within 150 s. Surveys were a third of its profile. In the last row, sealers had been a quarter of the leader's profile. The gain in the exodus is probably that of the tiny job's cost, but I did not run the two apart.

| Change, by itself | Commit | Before | After |
|---|---|---|---|
| Blank pages are one gap: a new leader with 720 variants of 4,000 shards | 2c1367cd | 860 to 1,000 ms | 15 ms |
| Variants share a crew: busy slots under a sweep with an input of 64 MiB | 95c8d269 | 27% | 99% |
| Departed agents are forgotten: bytes for each | d31b88de | 626 | under 100 |
| Progress counts for each entry: a leader that takes 20 s over one batch | 4457c884 | gives way | stays |

Each commit's parent has the code that it replaced. A queue of 3,000 jobs of one shard kept 48% of the slots busy at first, and now keeps over 90%.

| The whole day, simulated | Busy | Small jobs at p99 | In the exodus |
|---|---|---|---|
| 40,000 agents and 100,000 stored jobs, before 2c1367cd | 99.7% | 5.3 | 9.2 |
| 10,000 agents and 100,000 stored jobs | 99.8% | 5.2 | 8.8 |
| 500 agents and shards of 2 s, the mean of eight seeds | 99.4% | 10.6 | 26 |

The simulated day has no maps, its stored jobs are cancelled ones, and its leader's time is free. A real day on 500 agents gave 99.7%, 7.3 and 27. So few machines leave each of some 45 analysts about 13 runs in a shard time at night, and the slowest small jobs there were waiting for their analyst's share.

One job on 2,000 agents of `field` had a warm stretch of 2.62 before 28876dc0 and 2.63 after ac37e945, over two seeds. Plotters with 5% of 400 machines spoilt 45 and 49 of 200 jobs, which is within chance, and had the odds to win 23.1 and 23.5 pairs. I did not count them against a sweep.

## What failed

None of these was committed. Each was a few lines.

- **First turns of 8 shards, not 32.** Three times as many jobs had blocks out, runs a shard rose from 3.02 to 3.07, and sweeps were no more level.
- **Refunding runs that vanished with their machines.** I took those for the debt that held small jobs up on 500 agents. The p99 stayed at 26.
- **Only the very fastest agents for a tiny job's first votes.** Its p99 fell from 10.3 to 9.9, but colluders who are fast would get more of its first votes.

Turns at first made sweeps with large inputs worse: 29% busy against 54%, four seconds in. Each variant had its own crew of 256, and only two had their turn. Variants whose inputs differ now keep their turns.

## What is left

A new leader still puts each queued job in its line, and tells gateways of each job that has begun. A sweep's first variants run ahead if they find the fleet idle before the rest are submitted.
