# Cells on real processes

[Cells](cells.md) ran only in the simulators. This entry has the choices that real pools needed. Real runs shared four cores of a busy machine with their fleet, so they show costs and faults, and not what cells gain.

## Links and relays

| Question | Chosen | The other option, which was only reasoned about |
|---|---|---|
| How does a gateway reach a cell? | One connection for each coordinator and cell. Each then has its own reader for proofs, and its own back-pressure. | With one connection for all, a congested cell would stop its neighbours. |
| When does a job end at a gateway? | Each cell ends it for its own agents, and has its own time limit and cache secret. | To end it only with the last cell was the plan. But a dispatcher takes its agents to have dropped their leases as soon as it has ended the job. |
| How does a gateway know a stale holder? | Each leader tells it all grants, and it then goes only upwards. | A floor that never falls would shut a cell out for good, once a pool has gone on from older copies of its disks. |
| How do commands reach the leader? | One stream from each follower, with no answers | A request for each batch would add half a round trip to every vote. |
| What of a gateway of 0.5.0? | The pool is one cell while it is linked. | Its agents could be sent away, but it may be the only gateway. |

These are single runs with 900 stand-ins in three cells. The first column of times is until the gateways followed a new holder. The checker of `tidelab faults record` found nothing wrong in their 355 jobs.

| Fault | Seconds to a new holder | Seconds from its return to a cell |
|---|---|---|
| A follower is killed; frozen | 1.08; 1.11 | 2.4; 4.4 |
| The leader is killed; frozen | 0.36; 0.56 | 3.3; 5.0 |
| A fourth coordinator is added | | 4.9 |

One seed in 6,000 of the pool simulator had a cell at work on a coordinator that had given up its old disk, and could read no store. Since 027e93c9 only a coordinator that votes asks for cells. At eae076ac, 20,000 seeds had no violation.

A coordinator that dispatches but does not vote was not built, since nothing here showed five voters to be too many.

## When cells move

The first rule (c3b5ee27) compared a follower with a mark that was itself as old as its lag. So half a second of lag cost it its cells. In one of two overloaded runs that happened 2 s after the layout, while it was starting them.
Since 0907adc6 the true lag counts, a new holder has time to start, and the leader's own pauses are left out. A follower that hangs every 8 s got a cell back 12 times in 12 without a growing wait, and now does so once.

A new layout in the middle of `bench votes` threw away a tenth of that job's runs. With floods of an hour it would cost an hour of the fleet's time.
To let agents finish their old leases would not mend that, since each page's new cell would cut it again meanwhile. But pools with long shards need cells least.
So since 3360fbcd a layout waits 20 times as long as it would lose, unless the leader is short of votes. Before, it waited 5 s, and so a restart of all gateways would have cost two layouts.

## Maps

Each cell first fetched the values of its own agents (c3b5ee27). Neighbouring blocks are decided in different cells, so nearly every map was stored alone.

| Option | Why, or why not |
|---|---|
| Each cell fetches its own | A small simulated job wrote 1,367 objects with gatherings kept within three cells, and 505 in one cell. Followers could hold no cell with a bucket. |
| One home for 32 neighbours | Not built. A colluder who confirms one block would know where its neighbours are confirmed, and its friends could gamble only where they are many. |
| **The leader fetches from every cell's agents** (42d95633) | Gathering, crates and the bucket stay as in one cell. The cost is a second, light session for each holder, which repeats its open answers once. |

The simulated figures are the warm jobs of `tidelab sim stretch field --agents 1000 --speed-up 10 --maps 8 --map-rate 400 --seeds 1`, with four cells.
The real ones are two runs of `tidelab bench maps --agents 150 --shards 2400 --faster 8 --jobs 1`, with six cells of only 25 agents, which were laid out in mid-job.

| | Simulated stretch | Real stretch | Coordinators' CPU seconds | Objects at their peak, MiB |
|---|---|---|---|---|
| One cell | 2.72, 2.70, 2.69 | 3.94, 3.59 | 45, 40 | 179, 177 |
| Each fetches its own | 3.11, 3.11, 3.15 | 4.24, 4.90 | 62, 75 | 267, 241 |
| The leader fetches | 3.76, 2.91, 2.95 | 4.34, 4.25 | 52, 58 | 155, 177 |

The 3.76 took three votes throughout. The simulated second row also gave each cell the keepers' whole budget, so its blocks were too small, and the two causes were not timed apart.
Cells of 250 agents cost a job of sums 0.09 on the same fleet, so about 0.1 of the maps' loss is unexplained.
In the second jobs of real pools with three cells of 50 agents, the stretch was 4.06 and 3.95, against 3.84 and 3.62 in one cell. The coordinators took 48 and 45 s, against 45 and 38. Maps were not timed in cells of full size.

## Batches

At full size, `surge` put all its small values through the log. Sixty jobs in twelve cells fill 720 batches at once, and none grew worth a file in its 160 ms.

| Option | Why, or why not |
|---|---|
| One object for several jobs | Not built. One slow job would keep all the others' dead values on the disks, and each job would still log a record for every few values. |
| Wait so that the pool puts 500 batches a second | It logged 178 MB where 226 had been logged. It was not landed alone. |
| **And up to four times that for a small one, but a second at most** (0d741a19) | It logged 82 MB. A vote that brings a value is acknowledged that much later. |

Those are 26 s of single runs with 20 jobs, 1,500 agents and twelve cells. The fleet was 90, 92 and 93% busy.

## A rush of newcomers

To encrypt a newcomer's vote key takes 300 µs on the reader of its link, and answers wait behind it. A gateway now reports only 64 newcomers at once (d3c56f0d). These are single runs in which 4,500 joined 500 within a second.

| Seconds to acknowledge a vote | In the rush: median, p99 | In the next 30 s |
|---|---|---|
| All at once (a3131899) | 0.27, 0.63 | 0.09, 0.89 |
| 64 at once | 0.06, 0.24 | 0.04, 0.63 |

An analyst's slowest command took under 0.1 s in both. Before the rush the median was 0.01 s. The newcomers' own handshakes ran on the same cores, so this overstates what is left.

## One risk budget

Each cell learnt the rate of faults from its own catches, so six cells paid for six catches before all had lowered their stakes. Since eae076ac each learns from all.
In the first two jobs of `tidelab sim stretch field --agents 4000 --seeds 4`, one cell took a mean of 2.64 runs a shard. Six took 2.68 before, and 2.52 after. Single jobs range from 2.28 to 2.93, so that is only a hint.
At 7,500 agents and two seeds, before this change, three cells had taken 2.80 and one 2.49. Their warm jobs were alike.

## Colluders again

This repeats [the earlier count](cells.md#colluders) at ea6715d0. Each entry is the wrong jobs of 300, those that stayed undisputed, and the odds of a pair.

| They | One cell | Three |
|---|---|---|
| choose a gateway and reconnect (`flock`) | 7, 1, 16.5 | 4, 3, 17.0 |
| make the cell move (`unseat`) | 2, 0, 18.2 | 7, 4, 16.7 |

So they win about as often. But seven wins stayed undisputed with cells, against one, and one honest agent was marked. So the same seeds were run again, with each wrong block's votes and checks listed.

| Wrong blocks that were won by | One cell | Three | What came of them |
|---|---|---|---|
| two votes | 1 | 0 | It was checked, and its job disputed. |
| three to five, and were in the sample for the second engine | 7 | 4 | All their jobs were disputed. |
| three or four, and were not in it | 1 | 8 | No check was due. One job was disputed for its other block. |

**Cells lost no check and no dispute.** A block with a full quorum is run again only if that sample has it, and the sample had 1,000 of the 1,500 shards with cells or without.
To miss eight of twelve has a chance of 2%, and to miss nine of all 21 is ordinary. A large job's sample is a far smaller share, so these counts of disputes say little about it.
With three cells the undisputed seeds were 65, 84 and 149 of `flock`, and 38, 156, 166 and 184 of `unseat`. With one it was 93 of `flock`.

**The honest agent** was outvoted by four colluders, in seed 149. One cell marked one too, in seed 116 of `unseat`, but that block was in the sample, so the mark was lifted. Both are [the known issue](bugs/colluders-win.md).

Lost gambles are more to count. These are the blocks whose first votes were all wrong.

| Votes | One | Two | Three | Four |
|---|---|---|---|---|
| One cell | 5,120 | 834 | 104 | 14 |
| Three | 5,012 | 930 | 113 | 17 |

Only the second column differs by more than chance, and its cause was not sought. It counts whose answer came first, and not who was drawn. No pair won with three cells.

## What a vote costs a gateway

**The roofline** is the kernel's. A bare Go server that reads 200 bytes and writes 80, on 5,000 connections, takes 14 to 16 µs an exchange here, and 16 to 19 with TLS.

| Load | µs a vote | Why |
|---|---|---|
| Flat out, agents of 16 slots | 21 | Several answers share a frame. |
| Flat out, agents of one slot | 37 | One read and one write for each vote |
| The pace of `brisk` | 73 | The next lease and the acknowledgement are two writes, values have 4 KB, and caches are cold. |

The last profile is flat. System calls are 31%, the scheduler 12%, decoding 9%, the WebSocket library's writing 9%, the link 14%, and checking values 4%.
Each try below ran on one of a pool's two gateways against the other, and then the other way round.

| Try | At that pace | Flat out | |
|---|---|---|---|
| Frame messages ourselves, and write all that wait at once (2bd01677) | −10%, −9% | −4%, −5% | kept |
| Decode from one copy of the frame, with `UnmarshalVTUnsafe` | −1%, +5% | −3%, +2% | one line, never landed |
| One goroutine writes to all agents | −6%, −1% | −6%, −1% | Never landed, as one agent that does not read would stop it. |

So a gateway is at about twice its floor. What is left is to write less often. An acknowledgement could wait for the next frame, but agents would then hear up to a second later that their work is safe. Gateways add up, so we stopped.
