# A real study of two million shards

Every earlier job of that size had a made-up kernel and paced agents. This one ran at f03f1046.

## Method

The site is a straight valley of 8 by 7 cells of 200 m, with 24 buildings. The study has `mode = "full"`, `years = 2000000` and `years_per_shard = 1`, and draws each year's flow and roughness. A shard takes about 2.7 ms. A site of 176 cells took twice as long, which would not have fitted.

Three coordinators, a gateway and all agents shared six cores of a busy machine. Four agents were those of `tidepool up`. Sixteen came from `tidelab fleet`, with `shard_time = "0s"`, eight platforms, 1.5 departures and 2 stalls an hour each, and a seat each for the liars `always`, `flaky` and `same-bug`. The leader was killed at a third of the job, and started again two minutes later.

## What it showed

[The figures](../docs/performance.md#a-study-of-two-million-shards) are in the manual. Progress never fell in 1,187 polls, and machines in all three lying seats were caught. No coordinator's sampled memory passed 1 GB, and the analyst's command had 490 MB. `flood verify` ran all 2,100,022 shards again, and every link held.

**A trial found that no block had over two shards.** Each shard claimed 64 MiB for its kept floods, and a block may have 128. The bound now follows the site (f03f1046). For 20,000 years the servers took 120 CPU-seconds before and 64 after, and the study 98 s and 65 s. Those are single runs, and only the first includes the pool's start and the agents' compiling, so they overstate the gain.

## What is left

- **Pricing is bound by the servers.** A shard reads 20 files of about 300 bytes. The leader and the gateway each took about 0.7 of a core for some 80 shards a second. That was not profiled. I suspect that each file is a request of its own, which a real site's files would be worth.
- Halfway through, the floods went from 2.07 runs a shard to about 3. The flaky seat kept getting new machines, so the job had probably spent its risk budget.
