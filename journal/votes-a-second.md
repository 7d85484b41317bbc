# Votes a second

## The problem

Release 0.2.0 made 2.3 to 3.2 times as many votes durable a second as NATS JetStream does records. We had fallen to 0.85 times that release, or 0.8 with
wide values, and `tidelab bench empty` took 7.1 s for 5.3. [Taking work off the leader's lock](the-leaders-lock.md) had changed none of this.

## What it was

We had taken the three losses for one. They had different causes.

**`bench votes`.** No one change was to blame. Each vote cost the leader a fifth more CPU time (17.6 µs for 14.5), spread over MACs, larger records and the check of each entry's fields.
That mattered because one goroutine had no time to spare. Profiles could not show it, and the lock's own figure hid it. An execution trace did:

| In one second of the leader | Running | Waiting for the lock | Ready, but not running | Idle |
|---|---|---|---|---|
| The goroutine that applies the log | 610 ms | 344 ms | 51 ms | **4 ms** |

It decoded an entry, waited for the lock, applied the entry, wrote to the store, and waited for the lock again to acknowledge the votes.
At each change of holder the lock lay unused until a sleeping thread had woken.

**Wide values.** Here each link's reader was never idle. We had moved the check of every value onto it, and it then waited for the core before it read on.

**`bench empty`** is not limited by the leader at all.

- All its stand-ins took one lock twice for each shard, to find their kernel. They spent more time waiting for it than running shards. A real agent with many slots has the same lock.
- A new pool's agents were all trusted after 0.1 s. But the dispatcher counted them again only after a patrol period, which had grown to 5 s, and until then it cut blocks of one shard.
- A region's cost was that of its first 32 blocks, for good. With shards of 10 µs, one slow start made a region seem dear, and its 62,000 shards then went in blocks of four.

## The options

Most runs were of 400,000 shards, at a load of 100 to 250 and a raised priority. One program's rate varied by half from run to run, and the CPU time of all its processes
varied with it. So we also compared rates times the CPU time of a process that the option did not touch. Gains under 5% mean little.

| Option | Result | |
|---|---|---|
| One goroutine takes all the core's steps from a queue. Acknowledging does not hold up the log, and the leader decodes its entries while they are replicated (29d4562) | Quiet: 108,000 and 115,000 became 111,000 and 127,000, and the median wait for an acknowledgement fell from 40 ms to 26. The core was then busy for 97% of the time. | chosen |
| Keep that goroutine on one thread (7122bde) | About 5% more, as the median of five pairs scaled by the followers' CPU time. A leader that is not busy spends 0.08 cores more on waking threads. With a whole pool squeezed onto one core, jobs crawled in the builds that had it, though the runs were too few to prove that it was the cause. | removed |
| Start that goroutine only when steps queue up | No better than the lock | never landed |
| Prefetch blocks and tasks for a small fleet's batches too (0d0a482) | Quiet: 121,000 and 134,000 became 134,000 and 144,000. | chosen |
| Check a row of integers eight bytes at a time, without decoding it (9b84408) | 682 sums take 0.9 µs, for about 3.3. Gateways gain as much. | chosen |
| A reader checks its next frame while the core takes the last (47911d8) | Wide values: faster in five of six pairs, by 15% as the median | chosen |
| Read a link's frames into the same memory, and copy only the values that are logged (16e8b2b) | Garbage falls from 10.4 to 7.9 KB for a wide vote. The rate does not change. | removed, see below |
| Recycle the frames that the leader sends (4550940) | About 2% of the core's time | removed |
| Slots join a busy program without its lock (33535a3) | `bench empty`, warm and quiet: 8.7 s became 3.1, together with the first row | chosen |
| For shards under 40 ms, count agents sooner, and learn a region's cost from all its blocks (a7e90a8) | `bench empty`, cold: 7.2 s became 2.3, with 10,000 votes for 78,000 | chosen |
| Twice as many answers on their way from each agent, smaller entries, huge pages for a small heap, or less garbage between collections | Within the noise | never landed |
| Frames every 0.5 ms, not every 2 | A quarter slower, and gateways took twice the CPU time | never landed |
| Frames every 4 ms | The same rate, with 15% less CPU time for gateways. Every lease would wait longer. | never landed |

[Timed in turn](against-0.2.0.md) with the last release, `bench votes` now gives 1.08 to 1.17 times its rate, wide values 1.18 to 1.29 times, and `bench empty` takes a third of its time.
Before these changes a quiet machine gave 117,400, 125,200 and 130,800 votes a second, against 134,300, 150,800 and 153,900 for that release and 64,800, 60,800 and 62,300 for NATS.
The same release was a fifth slower in our last runs, so the two sets cannot be mixed.

At a load of 50 to 100, three more pairs gave 1.42, 2.66 and 2.68 times NATS. Other work had halved the first of those runs.

## A fault of our own

The first form of reading frames into the same memory cloned each hello with `proto.Clone`. That copies bytes, but shares strings. So an agent that waited for its enrolment got
a platform made of whatever came next, and with it a class of its own. Machines with one bug could then confirm each other, and a test of just that sealed a wrong hash, within half an hour of the change.
The coordinator's own tests had overwritten every frame from the start, but their hellos had no labels.

We mended that by decoding any frame with a hello as a copy (29c1149). A test listed the six fields that could still point into a frame, and the pool simulator overwrote each frame after use (e6ad411).

The case for keeping it was that collecting is 29% of a real `field` leader's CPU time, and frames were 29% of its garbage. But no timing showed a gain, that leader had cores to spare,
and every later change would have had to remember the rule, on pain of a wrong seal. So each frame has its own memory again. The recycling of outgoing frames went for the same reason.

## Wrong guesses

- **That a lock which is held two thirds of the time is not the limit.** The rest was handovers, and work that its chief user did between its turns.
- **That agents held too few leases.** Letting them run further ahead only made the queue longer.
- **That `bench empty` measures the leader.** The leader was using a core at most.
- **That a small fleet stays in the caches.** Its agents do. The 6,000 blocks and tasks that they have on the way take 6 MB, and moved between processors.
- **That shorter gaps between frames would shorten the round trip.** Each frame costs system calls and wake-ups in three processes.

## What is left

- A vote costs the coordinators about a fifth more CPU time than in 0.2.0, as it did. We made better use of the one core that limits the rate, and did little for the total.
- The core takes about 5.4 µs for a vote of `bench votes`, and is busy for 90% of the time. Its profile is flat: no part that we could remove is over 5%.
- A logged value is still copied into its entry, and again by Raft, and once more when it is folded. That is half of the leader's garbage with wide values.
- On separate machines the `field` leader is [no longer the limit](field-on-many-machines.md), so we left its memory as it is.
