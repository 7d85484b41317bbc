# Held values follow from events

## The problem

With [keepers](keepers.md) in place, a new pool's `field-maps` job took a stretch of 5.58. It took in 900 maps a second while the keepers were half idle,
because the leader's lock was held 93% of the time. Some 30,000 values are parked with their voters at once, and the leader went round them, asking the ledger
about each. After a first trim (commit a7c769a), that round was still half of the lock's time.

The code had the same fault. An upload had seven states and three flags, one function with nine cases moved it on, and a vote took one of two ways into the log.

## What was built

Commit c88e0bc replaced it. The design before is at commit 3617d26.

| Before | Now | Why |
|---|---|---|
| Each parked value asked whether its group was decided | It waits at the first undecided block of its group. A vote on that block moves it on, or makes it due. | Blocks are decided in random order, so a value moves only a few times. SAT solvers watch their clauses in the same way. |
| Each asked whether it was still wanted | The ledger lists the blocks that each command has counted again. | One path lets a holder go, whether its value was stored, overturned or brought by another. |
| All values under way were sorted into gatherings at each tick | A gathering is made once, when it is fetched. It grows around one due value as far as its neighbours are parked. | A backlog makes gatherings larger by itself, so the rule that watched the keepers' queue is gone. |
| Groups of 8, more when behind | 8, 16 or 32, by the rate | They shrink as a job ends, which drains the parked values in steps. |
| Time limits for each upload | For each holder, which sends one value at a time | A silent agent is silent for all its values. |
| A job's first large vote was held back until its value had come | Every vote goes ahead | A value is now parked, fetched or being stored, and nothing else. |
| A failed gathering was broken up at once | It is tried twice | Shipments fail when the pool is busy, and 32 lone values would make it busier. |

We weighed checking a group whenever one of its blocks is decided. That needs groups of one size, which short room does not give.

A review still visits each held value four times a second, for its holder's time limits. We guessed that working out its group there was free. It was
a quarter of the lock's time, all in cache misses. Now a value is scheduled again only when its job's groups change. That last step was not timed on separate machines.

Merges are still planned by a scan, four times a second. It was 2.4% of the leader's time at full speed, so we left it.

## What it gained

These runs are `tidelab bench field-maps` on separate machines, in a new pool, with 4,000 agents 50 ms away. Each is one run, and the changes were not timed apart.
The later one (commit 007ffad) was sealed, but not replayed.

| | Before | After |
|---|---|---|
| Coordinators and keepers | 3 × 8 and 6 × 4 cores | 3 × 8 and 3 × 8 cores |
| Stretch | 5.58 | 4.38, of which 3.08 is runs |
| Maps a second, at most | 900 | 1,600 |
| The leader's lock | 93% | 42% |
| Those servers' CPU for a map, votes included | 19 ms | 12.2 ms |
| Written by each coordinator | 16.5 GB | 7.7 GB |

## Why that is not yet the stretch of sums

The same fleet with 682 sums took 2.67 on one machine, at 2.46 runs a shard. Simulated, four seeds of sums took 2.67 to 3.31, and two of maps 3.06 and 3.21. So the rest is the servers'.

We had believed that the fleet offers 1,500 maps a second. That is its mean. A new pool's job decides 500 a second in its middle, and ends on confirmations alone, at 3,300.
The pool took 1,600 for the whole last minute. We then tried three things, the first in the simulator and the others on half as many machines, for 90 s each.

| Change | What it did |
|---|---|
| Budgeting 30 MB/s of values for a keeper's core, not 100, so that blocks grow sooner | Three seeds took 2.95 to 3.07, with a third fewer messages. The disks' peak rose from 0.4 to 2.1 GiB. Kept, though no whole job has run so on separate machines. |
| Letting 2.5 GiB of values be on their way, not 1 (commit 22985b7) | 350 maps a second. The gateways were saturated, so the values only queued. Every holder then seemed slow, gatherings fell apart, and a third of a keeper's time went on lone values. |
| 1 GiB again, and gathering from a holder that is busy unless it has stalled | 720 maps a second, with hardly a lone value. Kept. |

In that last run the keepers were more than half idle, and the gateways' 8 cores were full, mostly in the kernel: a gateway sends each map on twice.
That is 90 maps a second for a core, and the full run's 16 cores passed 100 each. So larger gateways are the next thing to try.

## How it scales

We held each server to two cores, cut blocks of one shard, and started and stopped three keepers in mid-job. Three coordinators took in 394 maps a second,
six servers 789, and the three again 435. So twice the servers took 1.8 to 2.0 times as many. Alone, the busiest coordinator spent 3.9 ms on a map, where the leader of 0.3.0 had been measured at 8.4.

The floor for a map is 4.2 ms on our own machine: two keepers each unpack it, hash it and add it. On these machines SHA-256 alone was 45% of an added keeper's time, adding 19%,
unpacking 12% and receiving 8%. So little is left to gain in a keeper, but for a cheaper hash, and the votes fix that. Sharing folders' memory halved a keeper's garbage,
and checking for numbers that are not finite lost its branch. A busy machine could not tell either from noise.

## Values of 16 to 64 KiB

These used to be fetched before their votes, and then kept as small ones are. We guessed that they could go the way of a map. They could, but slowly:
each page became a file, and the dispatcher cut blocks as it does for maps. So they now come with their votes, and there is one limit where there were two.
These are new and warm jobs of `tidelab bench quick --sums 10000 --agents 200`, with values of 35 kB, run once each on five cores of a busy machine.

| Way | Stretch, 20,000 shards | Seconds, 300 shards | Bytes from agents for a shard |
|---|---|---|---|
| Fetched before the vote (commit 3617d26) | 2.18, 2.19 | 3.0, 2.6 | 18,000 |
| As a map (commit c88e0bc) | 2.63, 2.53 | 4.4, 2.9 | 17,000 |
| **With the vote** | 2.25, 2.12 | 1.3, 1.3 | 38,000 |

That at first broke a pool on disks of 700 MiB. Short room sent small values through the log, which has each several times over and may take the reserve,
and values of 56 kB filled all three disks in 20 s. Now a value of over 4 KiB stays with its voter once room is scarce, or a batch has found the disks full.

Agents of 0.3.0 still keep such values back, so their jobs go the second way until they are upgraded.

## What it cost

Any vote without its value marks its job as one of large values, which are added up in objects. A liar can so slow a job whose contract allows values of over 16 KiB, but not change its result.
Where the contract allows none, such an answer only gives its lease back.

The code is no shorter: 770 lines in place of 820. The states went, and what is left is the cases of agents that are slow, silent or away.

## Faults found on the way

- Values that were due stayed due when room ran out, and filled the disk. Whether one is due is now asked again when it is fetched.
- A holder that trickles and repeats its answer could renew its promise for ever, as we read the old code. Only a new run renews it now.
- The pool simulator found a deposed leader that called a value lost, after the others had sealed its job and deleted it. It now says so only once the log agrees.
- A root that was damaged was added up again from its pages, but one that was missing was not. A bit that flips in the leader can misplace it on every coordinator.
  Its export was still whole, but its outputs could not be read. Both are now added up again.
