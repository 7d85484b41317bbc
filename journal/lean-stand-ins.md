# Lean stand-ins

**The problem.** On one machine, real agents used about as much CPU time as the servers that they loaded. A benchmark of a busy pool then measured its fleet.

| Option | Verdict |
|---|---|
| A whole second agent, on a few event loops with a WebSocket of its own | A trial took 34 µs a vote and 35 KB, against 95 µs and 120 KB. But it runs only on Linux, and copies the ways of reconnecting, which a fail-over's figures depend on. It had no plotters. |
| The real agent with a kernel in Go | Each shard still has a goroutine, and each voter computes, hashes and packs a whole map. |
| **The real agent keeps the connection, and a small part takes its leases** | Chosen. Liars, stalls, pauses and reconnections are the same code as before. |

A slot is only the time at which its shard ends. A block's value is computed in one go, by the same kernel written in Go, which a test compares with the sandbox's. A map's hash is computed once in each process, and the map again only for a voter who is asked for it.

**What it costs.** The rules for leases, acknowledgements and pauses now stand twice, in `agent/lease.go` and `lab/fleet/lean.go`. The gateways serve no kernels to such a fleet.
