# A storm of reconnections fed itself

**Found by** [the run with 400,000 agents](../400000-real-agents.md), in which the stand-ins stalled. A gateway that is short of CPU had not been tried.

**How it showed.** Two real gateways shared about a sixth of a core, by `nice` beside a busy loop. They served 4,000 stand-ins with shards of 30 s, which took most of that. Both were then stopped for 4 s, so every agent left.

| Agents | | All were back after | Connections that ended |
|---|---|---|---|
| 4,000 | before | not within 148 s | 16,300 |
| | now | 80 s | 6,600 |
| 3,000 | before, in two runs | 88 and 60 s | 10,300 and 6,000 |
| | now | 62 s | 5,000 |

Each figure is of one run. The first 4,000 or 3,000 connections ended by the stop itself.

**Cause.** Each handshake had its own goroutine, so thousands were ready to compute at once, and heartbeats waited behind them. Agents that had just come back heard nothing for 3 s, left again, and added their own handshakes.

**Fix.** A node computes as many handshakes at once as it has cores, and the rest wait without computing. One that has waited 5 s is dropped, before any work is spent on a client that may have gone. A turn ends before the answer is written, so a stalled stranger keeps none.

Agents still leave a gateway that is silent for 3 s, which is how they escape a frozen one. Stand-ins whose own machine is short of CPU were not tried again.

**Cost.** A client of a crowded gateway may be dropped after 5 s, and tries again.

**Test.** `TestHandshakesTakeTurnsAndAStalledClientKeepsNone`, in `internal/node`.
