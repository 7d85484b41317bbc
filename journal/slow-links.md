# Slow links

The leader cannot tell a liar who trickles from an honest machine behind a full link. Another copy cures the first, and makes the second worse.

## From agent to gateway

| Option | Outcome |
|---|---|
| Fetch another copy every 15 s, as 0.6.0 did | Thirty machines on 100 KB/s deliver nothing. |
| Never fetch another while the first moves | Not built. One byte a second would hold a block for ever. |
| Fetch further copies ever less often, and let all go on | Not built. An upload of 90 s would send over twice its bytes. |
| Try another copy for 8 s, and keep it only if it is over twice as fast | Chosen. A liar must send at half an honest speed during each trial, and trials take a sixteenth of the time. |

## From gateway to keeper

The leader bounds the shipments, since a queue in the gateway would need new frames, and old keepers would give up on it. A chore's turn ends when its keepers have that gateway's bytes, so slow sums, a distant bucket and other gateways do not count against the link.

## Figures

These are single runs of real processes on a busy machine, through a relay that shares its rate equally among connections.

| Link | Outputs | Kept files | Wide sums |
|---|---|---|---|
| 30 agents on 100 KB/s | 6.0 MB | 72 s, 6.9 MB sent | 82 s, 8.1 MB |
| 30 agents on 50 KB/s | 6.0 MB | 141 s, 7.0 MB | 165 s, 8.2 MB |
| A gateway on 2.5 MB/s | 120 MiB | 66 s, 120 MiB | 62 s, 122 MiB |
| A gateway on 50 KB/s | 6.0 MiB | 140 s, 6.4 MiB | 161 s, 7.5 MiB |

Neighbouring sums that are fetched together go to two keepers, and so cross the gateway's link twice.
These runs came before the pool learnt to [go round a slow server](bugs/one-slow-link-holds-up-jobs.md), which costs a slow gateway some more bytes.
