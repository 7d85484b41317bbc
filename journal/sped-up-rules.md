# Sped-up rules

**The problem.** A benchmark makes shards, pauses and departures several times as fast as a real day's, but the rules kept their own times. Checks of earlier seals take busy slots once they have waited 600 s. That is ten real shards, and longer than a whole sped-up job. So sped-up runs never showed the largest cost of a pool's second job.

**The options.**

| Option | Verdict |
|---|---|
| Run every benchmark at its true pace | A job then takes half an hour. |
| Run the dispatcher's whole clock faster | New rules would follow by themselves. But every budget of the leader's CPU, and every allowance for the network, would have to be scaled back, and those are as many. |
| **Divide each time that people or shards set by one factor** | Chosen. It is `Tuning.SpeedUp`, and a new rule of that kind must call `spedUp`. |

Heartbeats, reconnections, the time of a block of short shards, and the days after which an owner is forgotten stay as they are. So a sped-up pool notices a departure later than a real one would, in shard times.

**What it shows.** These are the second job's median stretch, from `tidelab sim stretch field --agents 500 --jobs 2 --seeds 8`. At the true pace it had been measured as 3.8.

| Sped up | The fleet alone | The rules too |
|---|---|---|
| 6 times | 2.58 | 3.74 |
| 30 times | 2.57 | 3.80 |

The factor reaches a real coordinator through `TIDEPOOL_SPEED_UP`. It is no key of the node's file, since no operator should set it, and release 0.7.0 would refuse the file.
The simulator's commands set it. Its older tests do not, because their limits were found without it.
