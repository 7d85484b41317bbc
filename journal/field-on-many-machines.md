# `field` on many machines

## The problem

The last run of `field` on separate machines had taken a stretch of 4.3, with the leader's lock always busy. The leader had since [been made faster](the-leaders-lock.md), and
[taught to spare itself](a-busy-leader.md), but we had timed it only beside its own fleet. We expected it to be the limit still.

It was not. At 20,000 votes a second it held its lock for 30 to 45% of the time, and for up to 80% or so while confirmations were drawn near a job's end.
The performance page of [release 0.3.0](last-measured-on-0.3.0.md) has the method, and the figures of the last three rows.

| Machines | Commit | Cold | Second | Later, calm | With the leader killed and a gateway frozen |
|---|---|---|---|---|---|
| 14, with four gateways on one | ad284a6 | stopped at 99%, after 390 s | | | |
| 18 | e6ad411 | 3.55 | 2.65 | 2.49 | 2.70 |
| 100 | d824585 | 3.23 | 2.65 | 2.56 | 2.48 |
| 700 | ec1213b | | | 2.50 | 2.61 |
| 18 again | 254a3ee | 3.25 | 2.61 | 2.47 | 2.61 |

The simulator, whose leader is free and whose round trip is 4 ms, gives 3.33 cold and 2.60 warm. We had wanted 1,000 machines, but could not pay for so many.
The 700 took over the pool of the 100, since the same pool and seed bring back the same workers. That saved two jobs of warming up.

## The last shards decide

The eight warm jobs all reached 90% after 214 to 220 s. What came after took 27 to 51 s.

| Job | At 90% | Sealed | What held it |
|---|---|---|---|
| 18 machines, calm | 216 s | 245 s | |
| 18 machines, with faults | 216 s | 267 s | Settled blocks were opened again near the end, as after a catch. Then one shard was open alone for over 10 s. |
| 100 machines, calm | 220 s | 252 s | |
| 100 machines, with faults | 217 s | 244 s | |
| 700 machines, calm | 214 s | 247 s | |
| 700 machines, with faults | 218 s | 257 s | |
| 18 again, calm | 214 s | 243 s | |
| 18 again, with faults | 215 s | 257 s | Settled blocks were opened again near the end. |

So the faults seem to cost 9%, -3%, 4% and 6% if whole jobs are compared, and 0%, -1%, 2% and 0% at 90%. One pair of jobs cannot test a limit of 3%.
Both times that we saw blocks opened again, it was about 85 s after the leader was killed. We do not know whether that is chance.

The cold job on 18 machines had every shard settled 37 s before it was sealed. About 1,100 slots got new work in that time, which fits [a hunt](hunts.md). No log says so.

## A full network makes agents leave

In the first run all four gateways shared a machine of 8 cores. The one process that carried that machine's traffic had a core to itself and used all of it, and the machine sent one packet in 18 again.
An agent with a job leaves a gateway that has been silent for 3 s. So agents left, each at the price of a handshake with another gateway, and later of two more to go home.
One part of the fleet, of 1,000 agents, opened 5,300 connections in 150 s. Votes fell from 20,000 a second to about 10,000, and up to 1,000 shards' leases expired each second.
It recovered by itself, and then fell again near the job's end. With a machine for each gateway, that part opened 170 connections in eight minutes.

| Option | Verdict |
|---|---|
| **A machine for each gateway** | Chosen. It is what the operator's guide already asks for. |
| Wait longer than 3 s | Not built. A frozen gateway's agents must be back at work within 5 s. |
| Double the wait after any silence, and not only after one that comes soon after connecting | Not built. The next frozen gateway would then hold those agents for 6 s. |

We did not measure how much of the loss was the full network, and how much the handshakes. A real pool whose gateways share one full link may do the same.

## Downloads

A stand-in usually only waits as long as a download would take, by the simulator's own sums, so it cannot check them. Here each stand-in had its own process and cache,
its kernel read the whole input, and the links were really capped. The simulator was within 1% when the agents' links were the limit, and 3% too slow when the gateway's was.
The gateway sent 4.003 and 4.007 GB for 40 copies of 100 MB. Offices' caches were not in this check: [an earlier trial](office-caches.md#measured) has them.

## What is left

- **On 700 machines, `status` took 0.4 s at p99, and the fail-over paused progress for 5.9 s.** On 100 those were 41 ms and 1.5 s. The election took under 0.1 s in both, and the leader's steps were as short.
  The test network is known to delay packets in a cluster of that size, but we did not show that this was the cause.
- **Each part of a fleet invites all 40 offices itself.** With 692 parts that is 28,000 invitations, and the fleet took over half a minute to join.
