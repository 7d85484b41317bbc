# When an agent blames a shard for its death

Overtaken in part: the agent now names the shard after eight deaths, not two. See [one-stops-all](one-stops-all.md#two-power-cuts).

## The problem

A shard that brings down every machine must fail its job after a bounded number of tries. But an agent cannot tell
why it died. A kill, a power cut and a deadly shard leave the same file behind.

## The options

These were weighed by argument. Only the last was built.

| After a restart with a started lease on disk | Fault |
|---|---|
| Report a crash at once | A small pool gives up on a shard once all its owners have abstained. Its three agents hold the same blocks, so one power cut in their office would fail a sound job. |
| Drop the lease, and report only if the same block comes back and kills it again | Among 40,000 agents a block seldom returns to the same one, so some 250 would die before the first report. |
| **Run the lease again, alone, and report the second death** | Chosen. It costs each victim one more death. |

Running alone matters. With several slots, innocent leases die beside the deadly one each time, and in a small pool
they would collect the same reports. The second run also writes the shard's number before each shard. The first run
writes one file for the whole lease, so ordinary work pays nothing for each shard.

No write is synced. A lost file only loses work that the pool leases again. A torn one is worse, since a damaged
answer would mark its volunteer as a liar, so each file carries its SHA-256.
