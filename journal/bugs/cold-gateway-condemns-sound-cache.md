# A gateway that is slow to get a chunk makes agents leave a sound cache

**Found by** a tester, a model, in trying [the fix for slow caches](slow-cache-holds-large-inputs.md), which caused it.

**How it shows.** The gateway gets bytes from the coordinator at 100 KiB/s. Four agents leave their sound cache, and an input crosses the office's link 2.7 times, not once. At 300 KiB/s it did not show. No result changes.

**Cause.** The gateway is timed on the chunk that has just come through it, and so is on its disk. The cache's time includes the gateway's first fetch.

**Fix.** The gateway says in a header how long it took to get the file. The cache passes that on, and the agent takes it off its wait for the answer's start, never off the time of the body.
No agent then left the cache, and the input crossed the link 1.0 times.

| Option, none of them built | Why not |
|---|---|
| Remove the race over many files | The old bug held jobs up, and this one cost only traffic. |
| Count only the time of the body | It is less code, but a cache that is slow to begin each answer would never be left. |
| Read from the cache a second time | That would clear one whose own link to the gateway is sick, since it has the chunk by then too. |
| Time the gateway on the next chunk | That fails whenever another agent is a little ahead. |

**Cost.** A cache stores the header. So one that is slow to begin is excused on files that the gateway was once slow to get, though never for more than the 30 s after which a request is given up.

**Test.** `TestACacheIsNotBlamedForTheGatewaysOwnWait`, in `internal/agent`, which fails without the fix. The tester's script passes too.
