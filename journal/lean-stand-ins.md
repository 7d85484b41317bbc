# Lean stand-ins

**The problem.** On one machine, real agents used about as much CPU time as the servers that they loaded. A benchmark of a busy pool then measured its fleet.

| Option | Verdict |
|---|---|
| A whole second agent, on a few event loops with a WebSocket of its own | A trial took 34 µs a vote and 35 KB, against 95 µs and 120 KB. But it runs only on Linux, and copies the ways of reconnecting, which a fail-over's figures depend on. It had no plotters. |
| The real agent with a kernel in Go | Each shard still has a goroutine, and each voter computes, hashes and packs a whole map. |
| **The real agent keeps the connection, and a small part takes its leases** | Chosen. Liars, stalls, pauses and reconnections are the same code as before. |

A slot is only the time at which its shard ends. A block's value is computed in one go, by the same kernel written in Go, which a test compares with the sandbox's. A map's hash is computed once in each process, and the map again only for a voter who is asked for it.

**What it costs.** The rules for leases, acknowledgements and pauses now stand twice, in `agent/lease.go` and `lab/fleet/lean.go`. The gateways serve no kernels to such a fleet.

**What it saves is less than the trial's.** Two runs of `bench field --agents 1000 --shards 15000 --faster 4 --jobs 1` went at once against release 0.7.0, on five cores whose host held back half of their time. So only the ratios count.

| | Real agents | Lean |
|---|---|---|
| The fleet's CPU time | 15.8 s | 11.2 s |
| Its peak memory, most of which is garbage | 744 MiB | 406 MiB |
| Runs a shard | 2.85 | 2.83 |
| The servers' CPU time | 35.6 s | 33.9 s |

Nearly every block there had one shard, which is the worst case: over half of a lean vote's time is in the socket, TLS and the WebSocket library. Larger blocks and maps should gain more, but were not measured. A leaner socket is the next step if the fleet is still the limit.
