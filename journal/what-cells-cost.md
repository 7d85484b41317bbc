# What cells cost

This follows [rounds-and-threads](rounds-and-threads.md) and [cells-on-many-hosts](cells-on-many-hosts.md). *Large* runs had a quiet machine of 32 threads for the pool and its stand-ins together. *Small* ones had six threads of a busy one. All are single runs unless it says otherwise.

## The problem

With cells, half of `brisk` had a warm stretch of 6.5, against a target of 3.0, and the coordinators took twice the CPU time of 0.5.0. A full `day` at twice its pace fell from 86% busy to 41% when its leader died, although the machine had cores to spare.

## Where `brisk` goes

These are the third and fourth jobs of `tidelab bench brisk --agents 20000 --shards 1000000 --jobs 4`, large. The ideal time is 2.4 s. All equalled their replays.

| | Stretch | Runs a shard, with lost ones | Thousands of votes | CPU seconds: coordinators, gateways, stand-ins |
|---|---|---|---|---|
| Six cells, at 66ddc7ed, while the host was short of cores | 7.55, 7.32 | 2.95 | 404 | 112, 77, 250 |
| **One cell** | 4.63, 4.56 | 2.42 | 266 | 39, 42, 178 |
| Six, with fewer frames, ballots and batches, and a shorter search for copies | 6.37, 7.24 | 3.12 | 377 | 85, 67, 249 |
| and a hint that lasts | 6.81, 6.39 | 3.05 | 362 | 81, 63, 234 |
| and blocks for half as many votes | 5.02, 6.61 | 2.88 | 195 | 56, 42, 203 |
| The simulator, with one cell at 15 µs a vote | 3.26, 3.45 | 2.29 without lost ones | | |

**The roofline is that machine's CPU.** A stretch of 3.0 is 7.1 s, or 227 CPU seconds. The stand-ins alone take 178 at best, since each run is a real kernel, fold and timer. The second row comes to 259, so it could not be under 3.4 even if no thread ever idled.

**With cores to spare, six real cells match the simulator.** A small run of 1,500 agents, whose blocks were sized for 2,250 votes a second, took 3.2 to 3.7. With 3,750 agents and 5,625 votes the same cores were full, and it took 8.3 to 9.4, or 4.7 to 6.6 in one cell.

**A full machine feeds its own overload.** Stand-ins that wait for a core report shards of 0.5 s in place of 0.24. Blocks are then cut half as large, and many leases seem late. One cell has no time to rescue those, but six have, and the copies take yet more CPU.

**The rest is policy.** Of the simulator's 8 s, 5.4 are 2.3 runs a shard. About 0.3 s go on filling the fleet, 1.2 s on slots that idle as it drains, and 1.2 s from 99% to the seal. Blocks of up to 16 shards make that end long.
On 3,000 simulated agents, blocks for the equal of 30,000 votes a second gave 3.19, and for 147,000 gave 2.81. But a real pool takes [about 30,000 with such values](cells-on-many-hosts.md). So 3.0 needs cheaper values, and a fleet on other hosts.

## Changes

The CPU time is the coordinators', for a job of the small run with 1,500 agents and six cells. It was 18.4 s, as a mean of three jobs, and chance moves that by about 0.5.

| Change | What it gained by itself |
|---|---|
| A batch waits longer for each cell (3398ddc7) | 17.8 s |
| So does a ballot (3398ddc7) | 17.7 s |
| So does a link's frame (3398ddc7) | 17.6 s. The three together, and the next row, took 16.6 in warm jobs. |
| A draw reads no record for a machine without a group (230c463d) | That read was a seventh of the draws' time in a profile. It was not timed alone, and changes no draw. |
| Every cell's batches go to the two followers, and the leader folds them last (626234b2) | 16.6 to 15.9 s. No fold fetched a value from another disk any more. |
| A lease's job is looked up once, and not for each gateway (264faa15) | The check was 8% of the cells' time with 16 gateways. Only a part of it has gone, and that was not timed. |

The fifth was a slip. A batch exempted "this coordinator", which had always been the leader. The code that these replace is at c8adf76a.

Together they were timed on the large `brisk`, with three seeds, alternately. Its third job took the coordinators 77, 79 and 77 CPU seconds, where it had taken 128, 105 and 107. Its stretch was 6.91, 6.68 and 6.54, where it had been 8.85, 7.02 and 6.91.
The first of the earlier runs was short of cores. So a quarter of the coordinators' time has gone, but only a twentieth of the stretch, and **the target is still missed.**

## Cells that flapped

A small `day` of 20,000 agents in twelve cells, with a short timetable, fell in the same way as the full one. After the leader's death the survivor got six cells, lost them, and got them again, four times over. The median vote waited 10 s.

A new cell reads all the pool's open blocks, which took 0.2 s of CPU time there. A coordinator did that for one cell after another, in one step, and so fell silent for long enough to lose them.
That time also used up the earlier cells' wait for their gateways' reports. They then began to draw before their agents had attached.

| | Times that cells were given out after the death |
|---|---|
| Before, with jobs twice as large | 9 |
| A follower that lags loses one at a time (1b6a283b) | 5 |
| **And cells start side by side, in time that uses up nobody's patience** (1805b83b) | 1, in each of two runs |

The busy share after the death was 74%, 92% and 84%, but the machine's other load differed too much for the last two to be compared.

## What bounds a large day

These are large mornings of `day --agents 16000 --shards 800000 --faster 6`, which asks for about 43,000 votes a second. Three of the four had a host that was short of cores, so they rank nothing.

| | Busy | Votes a second | The steppers' busy share |
|---|---|---|---|
| Six cells | 77% | 28,800 | 0.9 |
| One cell | 74% | 27,000 | 0.98 |
| Six, with longer waits as above | 70% | 27,400 | 0.9 |
| With waits up to three times as long again, on a quiet host | 92% | 35,700 | 0.9 |

Each stepper is full, but computes for only two thirds of that time. In the last row, applying the log took it 0.27 of a core, observing 0.14, frames 0.10 and ticks 0.05. Applying costs 7 µs a vote among thousands of jobs, against 2.5 in one, which puts its roofline at 130,000 votes a second.
Beside it each coordinator spends half a core on the store's compactions, and a third on the collector. All profiles are flat, and I found no one cost of a small job that was worth cutting.

## What failed

- **A limit on rescues while the fleet is busy** (597c97a3). With none at all from agents at work, the full small run went from 3.1 runs a shard to 2.7, and from 7.5 to 6.3. But a limit of 3% of the blocks took simulated `field` from 2.55 to 2.65, and left it no provisional outputs.
  A limit on copies alone cost `field` 0.05, and gained nothing clear. Real volunteers do not share their cores with the pool, so I kept neither.
- **A hint that lasts while the first answers bear it out.** Blocks shrink for a second between a hint's end and the scouts' return. Without that dip the simulator sent a quarter fewer messages, but took 3.29 in place of 3.19. It was never landed.
- **A shorter search for copies far from a job's end** changed neither the simulated stretch nor the draws' time. Nor did fewer entries of calls for third votes. Neither was landed.
- **My guess that an acknowledgement's 1.1 s showed a queue.** A ballot took 0.2 s to commit in the first row. A vote with a value also waits up to a second for its batch, and a map for its neighbours.

## What is left

- A fleet that one cell can serve is cheaper in one, and on a full machine faster too. The number of cells goes by machines, and not by load.
- Each batch's record and each enrolment ends a run of ballots, and costs a fork of its own. A batch changes nothing that a dispatcher reads, so it could join the run.
- A catch still reads all of its worker's old jobs in one command.
- In a small cold job of maps, hashing was a fifth of the coordinators' time, and system calls another fifth. Nothing else had over a fourteenth.
