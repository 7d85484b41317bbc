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
