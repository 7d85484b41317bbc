# A fleet that writes maps holds them on disk

## The problem

`field-maps` could not be measured: 200 stand-ins took 32 GB. We took that for the answers that wait for the pool, each of which held its 2 MB value in memory.
A volunteer's agent did the same, beside the copy in its spool, and outside its memory cap.

## What we changed

| Change | Commit | The fleet's peak |
|---|---|---|
| Release 0.3.0's agent | fbb887b | 2.7 GiB |
| An answer's large value is packed at once, and stays in the spool until it is asked for. A stand-in runs a kernel with large outputs in the last half second of its shard's time. We did not time those two apart. | cc15b02 | 1.4 GiB |
| The fleet's heap may grow by 300 KiB for each agent, or by 25%, in place of 300% | 00f37c0 | 0.8 GiB |

Each is one run of `tidelab bench field-maps --agents 40 --shards 1500 --jobs 1`, against a 0.3.0 pool that kept up. The fleet's CPU time went from 32 s to 42 s and then 48 s, on a busy machine:
it now packs the values that the pool never asks for, and collects garbage more often.

**The wrong guess** was that the first change was enough. On separate machines, 445 stand-ins still took 30 GB with 7.5 GB of values on disk. The blocks that are under way hold a value for each level
of their subtree, and the collector was allowed three times that again. That allowance had been chosen for stacks, which cost time to scan. Values do not.

| Not built | Why |
|---|---|
| A stand-in drops the value, and runs its shards again when asked | It doubles the fleet's CPU, and real agents would gain nothing. |
| A whole spool for each stand-in | Two files for every lease, also in the runs with small values and 100,000 leases a second |
| An agent starts no shard while it holds many values | It would hide a slow pool behind an idle fleet. |

## Release 0.3.0 on the new runs

These had three coordinators of 8 cores, four gateways of 4, and nine machines for the fleet, 50 ms away.

| Run | Result |
|---|---|
| `brisk`, five jobs, not replayed | Stretches of 54.5, 43.1, 43.0, 51.7 and 50.3. Each coordinator wrote 32 GB. The starting design had measured 21 to 24, on other machines; we do not know why these are twice that. |
| `field-maps`, cold | 14% was accepted when we stopped it after 300 s, with the fleet near the end of its memory. The leader had used 1,035 CPU-seconds, and the followers 136 and 174. |
