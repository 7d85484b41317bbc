# A gateway that is slow to get a chunk makes agents leave a sound cache

Open.

**Found by** a tester, a model, in trying [the fix for slow caches](bug-slow-cache-holds-large-inputs.md), which caused it.

**How it shows.** The gateway gets bytes from the coordinator at 100 KiB/s. Four agents leave their sound cache, and an input crosses the office's link 2.7 times, not once. At 300 KiB/s it did not show. No result changes.

**Cause.** The gateway is timed on the chunk that has just come through it, and so is on its disk. The cache's time includes the gateway's first fetch.

**Why it is open.** Two cures were weighed, and no code was tried. A second reading from the cache would clear one whose own link to the gateway is sick, since it has that chunk by then too. Timing the gateway on the next chunk fails whenever another agent is a little ahead.
The fix that caused it stays, as the old bug held jobs up, and this one costs only traffic.

**Test.** `scenarios/known-bug-cold-gateway-condemns-sound-cache.py` is expected to fail.
