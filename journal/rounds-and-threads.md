# Rounds in place of a lock, and threads for cells

This follows [a-real-day](a-real-day.md) and [cells](cells.md). Unless it says otherwise, a figure is of one run on seven hardware threads of a busy machine, and moves by a tenth from run to run.

## The problem

On a real `day` of 5,000 agents, votes waited for seconds while the leader's lock was far from full of votes. The log got one entry into each turn, and each request took the lock on a goroutine of its own, which first had to wake. All cells of one coordinator also shared that lock.

## The design

- **There is no lock.** One goroutine goes in rounds: the pool's own steps, then requests for a quarter of the time, then the cells' frames for 3 ms (`stepper.go`). A request runs on that goroutine, so nothing is handed over.
- **The log applies all that it has in one step,** and commits the writes afterwards. That is safe because the ledger reads back only what a checkpoint wrote, and evicts only by counting checkpoints. The pool simulator takes the same turns.
- **Cells work in forks,** between commands, so the ledger stands still for them (`threads.go`). The stepper takes on each cell that no other thread has begun. Simulators run the same code, one cell after another.
- **A view that writes first becomes *alone*:** it waits until the other threads have ended, or wait too. A search of the call graph for stores found four such: reading back a job, its pages or a set, and a refused proposal.
- **A run of ballots is observed as one ballot.** Observed one by one, they would keep all threads but one idle. Observed one by one after the last was applied, they would show a dispatcher a ledger ahead of its news.

I did not build a goroutine for each cell, with a readers' lock on the ledger. Applying would stop them all just the same, and would wait for each to wake.

## The day

`tidelab bench day --stored 0 --faster 5`, with 50 shards for each agent. Times are of small jobs at p99, in shard times. The floor of work offered for work accepted is about 3.

| Agents | Code | Busy | Offered ÷ accepted | Median ack in the morning | Calm; exodus |
|---|---|---|---|---|---|
| 2,500 | 49182aee | 98% | 3.7 | 0.10 s | 6.8; 15.3 |
| 2,500 | 869c2ec2 | 99% | 3.6 | 0.02 s | 5.1; 16.3 |
| 3,500 | febf5cf1 | 98% | 3.8 | 0.09 s | 6.0; 15.3 |
| 5,000 | 49182aee | 83%, and 45% on a busier day | 6.4 | 1.6 s | the fleet crashed |
| 5,000 | with all below but the last item | 91% | 5.5 | 0.34 s | 12.8; 19.3 |
| 20,000, on 32 threads, three runs | febf5cf1 | 55 to 63% | 7.0 to 8.2 | 1.5 s | 36; 159 to 256 jobs never ended |
| 16,000 at `--faster 6`, likewise | with all below but the last item | 72, 66, 56% | 5.6, 6.3 | 1.1 s | 18; 53 to 59, and up to 3 never ended |

The 56% is of a run whose host was short of cores, and which was cut off before its other figures. The larger runs were all cut off before their checks. Those of 2,500 to 5,000 agents on the new code equalled their replays.

**So the targets hold up to about 500 agents for each hardware thread, and are missed beyond.** At 5,000 agents the processes take 6.6 of 7 threads, of which the leader's steps take 0.33. At 16,000 they take 23 of 32 on average, and the pool takes 26,000 to 29,000 votes a second in the morning.
A stand-in that waits for the processor counts as busy, so the fourth column says more than the third.

| Change | What it gained by itself |
|---|---|
| Rounds, and the log's whole turns (6813f358) | A ballot was applied in 45 ms, where it had taken a second. The day was no better, at 73% in the morning, since the stand-ins were next. |
| Stand-ins share a kernel's instances (5c01176b) | Their process had run out of its 65,530 mappings (`munmap failed`). Its addresses fell from 17 TB to 0.1, and its memory from 9.6 GB to 5.7. With the next row, the morning went from 3,800 votes a second to 6,400. |
| Receipts are checked once (168af10e) | A tenth of the leader's CPU time. |
| A sweep's jobs fold seldom (869c2ec2) | Calls to keepers fell from 9% of the leader's time to 5%. |
| Chores and clients have a bound on sockets (3287832e) | I could not make the leader run out of files again. These were the two users without a bound. At seven times the load that the machine could take, it had 800 open. |
| A job leaves a cell that never cuts it | See below. |

## Single votes

`go test ./internal/coordinator -run - -bench Rounds -benchtime 1x` runs a whole coordinator whose gateways answer at once. Each figure is votes a second in thousands, and then votes for each shard, of which three are needed. Each row adds to those above.

| | 20,000 agents, one cell | four cells | 40,000, twelve cells |
|---|---|---|---|
| Threads (c49243f9) | 71, 3.59 | 97, 3.21 | |
| Leases are allowed the measured delay (a5c0ed6e) | 84, 3.01 | 107, 3.04 | |
| No offers beyond the budget (f47200e6) | 87, 3.01 | 108, 3.05 | |
| A cell is charged only its own thread's time (83814f73) | | 112 to 126, 3.05 | 115, 3.76 |
| Cells get a turn as long as the last tick (4108eb62) | | 92, 3.59 | 93, 4.32 |
| **Every cell is charged all of the time again** (a97e56e5) | | 131, 3.05 | 130, 3.10 |
| The delay counts wherever it arises (85a5b2a1), and the budget grows while none queue | 93, 3.02 | 116, 3.05 | 106, 3.11 |

On real processes, with `votes --agents 8000 --slots 2,4,4,8 --shards 500000` on a quiet machine of 32 threads, alternately: 0.5.0 took 46,000, 64,000 and 63,000 a second, and febf5cf1 with its three cells 93,000, 104,000 and 99,000. That is 1.6 times. All equalled their replays.
With six cells it took only 62,000 to 76,000, for the fault in the fourth row. With the default 64 agents, and so one cell, both releases take about 100,000.

**Rooflines,** in µs of CPU time for a vote on that machine:

| Stage | Takes | Allows, a second | Floor |
|---|---|---|---|
| Applying the log, which no thread shares | 2.3 to 2.7 | 400,000 | |
| A cell's part | 5.5 with 64 agents, 9 with 20,000, and 13 as threads | 130,000 to 87,000 with the log; 170,000 on four threads | 0.5 with no policy |
| Three coordinators in all; gateways; stand-ins | 54; 48; 82 | 170,000 on 32 threads | two system calls at each end of each socket |

A cell's profile is flat: no function has much over a tenth of it. I did not bring it nearer to its floor.

## What failed

- **Charging a cell only for its own thread.** Nearly empty forks can fill the stepper's time, so I feared that the budget of votes would shrink for nothing. With four cells it seemed to gain 3%. With twelve, each read 70 to 80% on a coordinator that could do no more, and gave the rest to straggler checks.
  On a real host that collapsed to 700 shards a second, since each round then had a long tick and 3 ms of votes. I had timed only one shape. The fear is now met directly: the budget grows while answers wait under 0.1 s.
  Flat out, that changes nothing: four runs each took 84,000 to 103,000 votes a second without it, and 85,000 to 100,000 with it, on a busier machine. A large day's night went from at most 83% busy to at most 95%, but with other changes and a smaller fleet.
- **More spare work for each agent, by the measured delay** (14ca8edf). In `tidelab sim stretch brisk --agents 2000 --votes-per-second 3000`, warm jobs took 3.34 in place of 3.49 at `--vote-time 200us`. At 400 µs the median stayed at 5.76, and the worst job went from under 7 to 13.
- **My guess that the lock was the day's whole trouble.** Behind it were the stand-ins, and behind those the machine.

## A cell that never cuts

In the largest days, a job of one shard could wait for 80 shard times without a run. A block's confirmers come from its home cell, so a slow cell can be kept full by the others' first votes, and confirmations go first. A job whose pages were there was never cut.
`TestSmallJobsLeaveACellThatHasTimeOnlyForConfirmations` shows that in the simulator. Such pages now go to the next cell after three shard times. The large days were not run again with this. A sweep's jobs are left where they are, so they may advance unevenly there.

## What is left

- A job of under 4,000 shards has a page for each, and so blocks of one. Its seal covers each page's value, so larger blocks would need another format.
- With many jobs in many cells, no batch of small values is worth a file, and all go through the log. A batch of several jobs would mend that.
- A map costs its two keepers three times what they take to hash it. No other step takes half as long as the hashing.
- A new leader takes 40 ms for 30,000 queued jobs, which is under a tenth of an election. A catch still reads all of its worker's jobs in one command.
