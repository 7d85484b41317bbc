# A stand-in fleet that neither flatters nor slanders the pool

Stretch is measured against the fleet's ideal time, so any slowness of the fleet itself is charged to the pool, and
any weakness of its liars is credited to it. All figures are from a shared 32-core machine under other load.

## Late timers

Sleeping for each shard's time adds every timer's lateness to the next shard. Instead, a shard that follows another
within 2 ms starts when that one was due. After idleness it starts when it is called, so no time is given away.
`go test ./internal/lab/fleet -bench Pace -cpu 4` runs 2,000 agents through 50 shards of 20 ms:

| Three runs | Late by |
|---|---|
| a sleep for each shard | 5.3%, 6.6%, 4.1% |
| **paced** | 0.9%, 1.7%, 1.4% |

What is left does not add up from shard to shard.

## Processor time

I expected TLS and the kernel to dominate. In a profile of the quick run, writing frames was 9% and the sandbox 15%.
The collector was about 30%, since each cycle scans 2,000 agents' stacks, and a third of the garbage was a fresh
folder for every lease. Reusing folders and collecting at 300% took a 60,000-shard run from 39.5 and 35.4 s of
processor time (cold, warm) to 32.5 and 26.4 s, and its peak from 329 to 648 MiB. That is one run of each, at
different loads. At rest an agent takes about 65 KiB.

## Plotters

A plotter that cannot win proves nothing, so they were tried where they should: 60 of 300 agents, on a new pool's
first job of 20,000 shards.

| Plotters | Jobs sealed with a wrong hash |
|---|---|
| take themselves to be trusted after 14 answers | 1 of 3 |
| **connect again to read their standing, and wait until most of them are trusted** | 4 of 6 |

The samples are too small to rank the two. The second is kept because it spends no identity on a gamble that needs
three votes. In between, a version that asked for its standing on every frame never finished connecting, told no
lie, and "lost" six times in six: count the lies before believing that a pool withstood them.
