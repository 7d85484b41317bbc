# Cells

Overtaken: cells were deleted, and a pool has one dispatcher. Commit d2868550 has them in the rules and the simulators, and 9a120605 on real processes too.
In three alternating runs of a quarter-size `day`, 9a120605 kept the fleet 97.3 to 97.6% busy with cells, and 95.6 to 96.9% with one dispatcher. Cells took 15% more CPU time, and five coordinators took no more votes than three.
That did not pay for 2,400 lines that no released pool ran. Their fields' numbers are reserved. The rest of this entry describes d2868550.

**The problem.** One dispatcher draws every lease and takes every vote, on one core. A vote costs it 13 µs under the lock, of which applying the log is 2.
More coordinators add nothing, and a new leader of 400,000 agents adopts all their leases before it takes an answer.

**What is built.** The rules, the dispatcher and the coordinator's `Core` can run a pool as several *cells*, and both simulators do so.
A real pool runs the same code as one cell, since its `CellPolicy` is zero. [The last section](#what-real-cells-still-need) lists what is missing.

## The design

A cell is a whole, ordinary dispatcher, with its own links, sessions, ballot and held values. Cells share nothing but the ledger, and tell each other things only through the log.

| Question | Answer | Where |
|---|---|---|
| Who runs a cell? | A logged table names a coordinator for each, or "whoever leads". So threads on the leader and a cell on each coordinator are two tables. The first cell is always the leader's, and it alone seals. | `ledger/celltable.go`, `coordinator/placing.go` |
| Where is a worker? | At a hash of its id under the pool's secret. A cell sends a stranger's session on, so gateways need no secret. Vouched machines and small groups are in the first cell, where their rules see all of them. | `ledger/cells.go`, `coordinator/cells.go` |
| Who gives first votes? | Pages are dealt in stripes, by each cell's machines. A cell that runs out asks, and the others give it their last pages. | `dispatch/referral.go` |
| Who draws confirmers? | The block's *home*: another secret hash, weighted by machines. It learns of the first vote by applying it. | `dispatch/cell.go` |
| What if the home has nobody? | It *refers* the block, or its pages, to the next cell. A quarrel goes straight to the vouched machines. A referred block takes three votes, and nothing is closed before it has been round all cells three times. | `dispatch/referral.go`, `trust/cell.go` |
| How does a follower log? | It numbers its commands, and relays each until it has applied it. The ledger takes only the next number. So its agents wait out an election, and lose nothing. | `coordinator/relay.go` |
| What stops a stale cell? | Each command names the log index of its cell's grant. A grant names one *run* of a coordinator, and the disks that the pool then had. | `ledger/celltable.go` |
| When does a cell move? | Once its holder is 1 s behind or silent. That one gets a cell again after 2 s of keeping up. The agents keep their leases, and open blocks take three votes, as under a new leader. | `coordinator/placing.go` |
| What holds a seal? | A catch holds the job for the liar's cell, which narrows the fault. It then logs the range, which holds the job for all. Each logs when it has searched. | `dispatch/faultsearch.go` |
| What is pool-wide? | The risk budget, counts of owners, the presence of vouched machines, and which jobs wait for room. Each cell shares its own machines fairly, and has some of every analyst's pages. Idle checks are dealt by a secret hash of the page. | `trust/cell.go` |

A stale cell's tickets stay good, as a deposed leader's do. That is safe because only one holder ever has a block's budget. The run in the grant is what makes it so:
a follower that restarts applies old entries again, and would otherwise find its own name in the table, and draw afresh for those first votes.

## Votes a second

`go test ./internal/pool -run - -bench Cells -benchtime 1x` has real ledgers and dispatchers, 400,000 agents and 60 jobs of single votes, but no sockets, MACs, Raft or disks.
These are single runs on four cores of a busy machine. "With cores" adds up the slowest thread of each step, so beyond four threads it is an estimate.

| Design | By the clock | With cores | µs a vote: answer, apply, observe |
|---|---|---|---|
| One cell | 90,000 | 91,000 | 2.7, 2.0, 6.3 |
| Three threads on the leader | 135,000 | 141,000 | 1.4, 2.3, 3.4 |
| A cell on each of three coordinators | 100,000 | 112,000 | 1.7, 3.0, 4.2 |
| Eight threads on the leader | 142,000 | 222,000 | 0.6, 2.2, 1.7 |
| Three threads on each of three | 88,000 | 135,000 | 1.0, 3.3, 3.1 |
| Six threads on each of three | 92,000 | 174,000 | 0.6, 3.0, 2.1 |
| Three; eight threads that observe one entry at a time (f7af9b21) | 98,000; 101,000 | 104,000; 127,000 | observe: 5.5; 4.8 |

- A cell does the same work wherever it runs. The rows with three coordinators are lower because three ledgers share one heap, collector and cache here. So this does not rank the two designs.
  It shows that threads alone give 1.6 times with three and about 2.4 with eight, and that followers can only add the cores for sockets and MACs, which it leaves out.
- **The roofline** is applying the log, which no table divides: 2.0 to 2.3 µs, or about 450,000 votes a second without decoding, and 220,000 if it takes turns with the cells.
- A ballot is mostly its own cell's business. So threads must observe a run of ballots together, or all but one idle. Any other command must be observed by itself.
- One cell is no slower for all this. `BenchmarkFlatOut` took 13.4, 13.4, 13.9 and 14.1 µs a vote at 649a01ef, and 12.2, 13.7, 13.9 and 14.2 at a5e07ac7.

**Lazy adoption** is in force in real pools. Beyond the first 2,048, a lease is adopted when its agent is next heard from, or else in steps once all have attached.
In the same benchmark one cell takes 0.8 s to attach the agents and 2.7 s to adopt their leases. Answers had waited for both, and now wait for the first.
New leases still wait for both. Three threads adopt in 1.1 s, and eight in 0.5 s. Attaching took 0.6 to 2.2 s with any number, as the collector came by.

## Stretch

`tidelab sim stretch field --agents 2000 --seeds 4 --jobs 5 --cells 8`, the median of warm jobs. Such a cell has 250 agents, a tenth of what a real one should.

| Design | Stretch | Messages |
|---|---|---|
| One cell | 2.62 | 485,000 |
| Eight, with fixed pages (d2074a74) | 3.00 | 558,000 |
| A cell that runs out asks for pages (461bb715) | 2.90 | 550,000 |
| A first vote also tells its home the block's work (a5e07ac7) | 2.71 | 500,000 |

My guess was that uneven cells cost the most. But a home had worked a block's cost out from the ledger's speed for its voter, which is rough, and then rescued leases that were not late.
On a pool that was primed with exact speeds, that loss did not show.

At 7a392320, with `--jobs 4` and two followers. Each figure is the median, and then the worst of four seeds:

| | Cold | Second | First warm | Second warm |
|---|---|---|---|---|
| One cell | 2.91, 3.24 | 2.53, 2.67 | 2.59, 2.64 | 2.55, 2.56 |
| Three | 2.76, 2.80 | 2.60, 2.82 | 2.76, 3.24 | 2.59, 2.63 |
| Eight | 3.01, 3.57 | 2.71, 3.31 | 2.60, 2.76 | 2.70, 2.71 |
| One, and the leader dies in each warm job | | | 2.58, 2.64 | 2.59, 2.64 |
| Three, and the leader dies | | | 2.66, 3.28 | 2.70, 2.72 |
| Three, and a follower dies | | | 2.67, 3.32 | 2.70, 3.28 |

Jobs over 3.2 come with more runs a shard, as when liars have used up the risk budget. That befell more of the later jobs with cells. Each cell learns the rate of faults from its own few catches, which may be the cause.
Small jobs are held within 15% of one cell's time by `TestCellsSlowNoSmallJobOrGroup`.

## Colluders

`tidelab sim trust plotter --agents 600 --shards 1500 --share 0.05 --classes 1,1,1,1,1,1,1,1 --jobs 300 --tactics T --cells N --followers 2`.
Each figure is the jobs that they won, of 300, and then the exact odds that their draws gave them of a pair. Chance moves a count by about 5.

| They | One cell | Three | Eight |
|---|---|---|---|
| are fast (`fast`) | 22, 16.8; at 5ad56689, 29 | 28, 16.6 | 33, 16.0 |
| reconnect at each gamble, through a gateway that picks the gambler's cell (`flock`) | 35, 16.7 | 37, 16.9 | 35, 16.2 |
| know the home, and cut it off or kill the leader once it has drawn (`unseat`) | 23, 18.6 | 26, 16.5 | 29, 16.0 |
| all join one small group (`huddle`), with no rule against that | | | **148**, 28.5 |
| the same, drawn at the square root of the cell's share (e51847d8) | | 45, 11.8 | **91**, 13.4 |
| the same, at that share (5ad56689) | | 47, 6.8 | 34, 3.3 |
| the same, and counted so in the census (7a392320) | | 31, 6.7 | 34, 3.2 |

Keeping a small group in one cell was the hole: one invitation let colluders choose their cell. The square root evens out two confirmers on paper, but was far too little.
The rest came from their capacity, which shortened that cell's horizon, so that honest leases seemed late and were drawn for again. I first blamed the census's panel, and leaving them out of that changed nothing.
In the two losing rows, one or two jobs were still being rechecked at the time limit. The one that I looked at was a long trial on the interpreter.

Machines that seldom confirm raise everybody else's chance, so at most a twentieth of the fleet is kept together, and larger groups are spread. Colluders outside them gain up to 5% on a pair, and 11% on three votes (calculated).
Without `huddle`, the counts add up to 80, 91 and 97. That is within chance, but a gain of a fifth cannot be ruled out.

## What the simulators found

The fleet simulator's `oversight` reads every ticket, acknowledgement and log entry, and checks the trust rules from outside. `FuzzCellsUnderFaults` has followers crash, hang, lag, be cut off and unseated.
`TestPlantedFaultsOfCellsAreCaught` plants 14 faults. `tidelab sim pool --cells` gives each coordinator a cell of one to four agents, under all of that simulator's faults. Sweeps of up to 9,000 of its seeds, and 1,500 of the fleet simulator's, found the faults below. After the last fix, 3,000 seeds had none.

- **A value on too few disks**, in 1 seed of 6,000. A follower's command waited through an election. Meanwhile a disk with its object was emptied, and caught up without it. Now any change of the disks fences the followers' cells.
- **A block that waited for ever**, in 5 seeds of 3,000. Its lease was with an agent that had dropped it, and no rescue found anybody else in that cell. Now it is referred.
  In 1 seed of 9,000, a cell's only agent was asked for one value again and again. So the limit is on the task's age, and not on its lease's.
- **A recheck that never ended**, in 3 seeds of 1,500, which one cell has too. A catch did not count a block again on which its worker had only a trial's run.
- **A newcomer was turned away for good** by a follower that had yet to apply its enrolment. Now only the first cell admits or bans.
- **Two jobs held each other up**, when two cells each gave the disks' room to another. I found that by reading, and a test then showed it.

## What real cells still need

1. **Gateways.** One link for each coordinator and cell, opened with `Core.OpenCellLink`, and today's `leader` once for each cell. `poolsim/gateway.go` is the model. A session follows `belongs_in`, with a pause if it bounces.
   A gateway must never go back to a lower `since`, for that holder would drop answers to jobs that it does not know. A job ends there only once every cell has ended it.
2. **Relays.** Something that carries `CoreConfig.Relay` to the leader's `HearRelay`. It may lose and reorder messages. A resend has all unlogged commands, so it needs a bound.
3. **Threads.** `Core` steps all of its reigns under one lock. Views of a running job write nothing, as `TestCellsShareOneLedgerAsThreads` shows under the race detector. Reading an ended job or an evicted page back does write, and needs a lock.
   `Spent` and `Congested` must become each cell's own.
4. **Interfaces.** The fleet's counts, a worker's presence, `Waiting`, `TimeLeft`, the stall warning and the metrics see only the first cell. `CellNews` should carry the rest.
5. **Maps.** Neighbours' holders are now in different cells, so few values can be gathered, and most are stored alone. One home for 32 neighbours would mend that, but would tell a confirmer where they are.
   Letting the leader fetch from any cell's agent would not. This was not timed. With a bucket, only the leader gets cells.
6. **A policy**, such as one to four cells for each coordinator and 2,500 machines for each. Weights and groups are worked out only for a new layout, which costs the runs under way. Each cell also starts a heavy job's crew with 256 downloads of its own.
