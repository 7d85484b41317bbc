# An unlimited temporary folder failed a replay

**Found by** a tester, a model, in attacking the fix that caused it.

**How it shows.** A chain's replay found no room in a file system that has no limit.

**Cause.** Such a one reports no blocks at all, which passed for a full disk.

**Fix.** A size of zero counts as unknown.

**Cost.** None.

**Test.** `scenarios/unlimited-temp-fails-a-replay.py`, which is the tester's script, and failed without it.
