# Fair share

## The problem

Analysts with work waiting should get equal parts of the fleet, whatever their jobs' sizes and costs. A small job on a
busy pool should not wait for anybody's long blocks.

## The design

Each analyst has a meter: the work leased for them, divided by their share. Fresh work goes to the lowest meter.
Confirmations follow first votes, so they need no choice. A job within eight shard times of its end is urgent. Its
leases go ahead of others between two shards, and its first votes go to the fastest agents that have room.

Lottery scheduling would need no meters, but it is fair only in the long run and starts a small job no sooner.
Fixed parts of the fleet would shrink each job's draw, which helps plotters. Neither was built.

## What failed

60 analysts with Zipf job sizes on 4,000 agents, for 50 shard times. The target is 0.9 to 1.1.

| Version | Least | Most |
|---|---|---|
| first (2,000 agents) | 0.00 | 1.56 |
| a job of unknown cost may start on a busy agent | 0.10 | 1.38 |
| one clock for all meters | 0.90 | 1.20 |
| charge the time that a lease took, not its estimate | 0.92 | 1.11 |
| know that a single shard cannot be interrupted; refund what never ran | 0.96 | 1.04 |

- A shard of unknown cost was never queued behind another, so that it would not wait while other agents idled. On a
  busy pool nobody is ever idle, so such a job never began.
- A newcomer's meter started one burst below the lowest, which was often the last newcomer's. Sixty analysts made a
  ladder of sixty bursts. Now no meter falls more than a burst below one clock, the middle of those lately served.
- Equal meters still hid a 20% gap. The dispatcher thought that an urgent lease always interrupts the running one, and
  moved that time from one job's bill to the other's. An agent switches only between shards.
- One analyst sometimes had 1.8 times a share. That was a hunt on their job, which is free, so the measure now counts first votes.

## Small jobs

Their time is set by their longest shard, which runs twice in a row. On 10,000 agents, with jobs of 250 shards:

| A long confirmation must end as soon as on an agent faster than | Median | p99, in median shard times |
|---|---|---|
| 85% of the fleet | 5.8 | 10.6 |
| **95%** | **5.6** | **7.4** |

It costs more looks, and so a third run on a few blocks: 2.05 runs a shard against 2.04.

## On a real pool

The simulator gave 0.99 to 1.01, and a real pool 0.23 to 1.57. We blamed the leader's lock, and then the benchmark, which did not
check that analysts had work waiting. Both guesses were wrong. With the servers on machines of their own, 59 analysts were within
a tenth of equal, and one had 0.08.

That one had been the first to submit. It had the idle fleet to itself for a moment, and took 80,000 first votes. The clock followed it,
so those cost nothing. But their confirmations were drawn, and charged, after 59 others had come: at a sixtieth of the fleet, a debt of
some 200 s. The simulator had a line that made the fleet wait until everyone had submitted, "or the first would have it to itself".
We had met the fault, and had mended the test.

| Option | Verdict |
|---|---|
| Charge confirmations in advance | A job's cost is not known at its start, so the correction would still come late. Not built. |
| Work cut with no rival is free | Analysts who come 10 ms apart are rivals, and the first few still split the fleet. Not built. |
| Forgive debt past a limit | Needs a limit, and rewards shards that are dearer than they seem. Not built. |
| **Charge each block at the fraction that its analyst had when it was cut** | A meter then counts seconds of entitlement. One field, and no new number to tune. |

| Least and most of an equal share, 40,000 agents | Before | After |
|---|---|---|
| Simulated, with analysts arriving in turn | 0.81, 1.02 | 0.99, 1.01 |
| Real, on 16 machines | 0.08, 1.10 | 0.96, 1.04 |

Listing each run of the slowest small jobs' last shards showed two more faults. Their first votes went to agents of speed 1.3 to 1.7, since the
speed asked for fell with the shards of *all* urgent jobs, though the meters put a visitor ahead of those. And a draw took a running
shard to need at most the job's mean, even when it was known to be long.

| Simulated small jobs, three seeds, in median shard times | Median | p99 |
|---|---|---|
| Before | 7.0, 6.7, 6.7 | 10.4, 10.6, 8.8 |
| Wait for a known shard by its own cost | 6.8, 7.0, 6.8 | 9.4, 10.1, 9.3 |
| Count only the urgent jobs ahead | 6.6, 6.4, 6.4 | 10.9, 8.4, 10.8 |
| **Both, and ask for up to the fastest 2%, not 5%** | **6.2, 6.2, 6.3** | **9.6, 8.7, 8.5** |
| And copies to fast agents (see [the-tail](the-tail.md)) | 6.3, 6.1, 6.3 | 9.5, 10.0, 8.9 |

The p99 of 100 jobs is the second worst, and is noisy. The worst jobs now are those in which a liar is caught, and its votes are cast again.

## Who pays for a third vote

On `field`, analysts got 0.91 to 1.21 of an equal share of time and 0.67 to 1.15 of equal work, and we did not know why. There were two causes.
A hunt that sweeps the fleet is a quarter of what one of 60 analysts gets in 50 shard times. It is free, but the simulator counted it as that analyst's time.
And a job that had used up its chances took three runs a shard, all of them charged, while its neighbours took two.

| Option | Verdict |
|---|---|
| Equal time (commit 6c7415c) | An analyst whose job met a liar gets a third less done, for nothing that it did. On 400 agents work was 0.79 to 1.23. |
| Charge each shard at a fixed price when it is cut | Its cost is not known then. Not built. |
| **Charge the first vote and one confirmation, or two at `strict`** | Chosen. Third votes and copies of confirmations come out of everybody's time, as hunts do. |

Time is then unequal wherever votes are, so the measure of a share is accepted work.

## The rules that an analyst sees

A job of up to 128 shards usually starts at once, and its analyst's other jobs make up for it.

The pool may stop shards that have run for over a minute to give another analyst their share, and runs them again later. After three such stops in a row, a job within its share keeps its shards until they have run twice as long as any that it lost.
