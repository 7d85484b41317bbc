# Node replay of a chain never ends

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** In the replayer for Node, each step of a chain that keeps over 128 MiB of files multiplies the time.

**Cause.** `fillKeptFolder` in `replayer/kept.js` keeps only the latest 128 MiB of an input's files (RECENT_BYTES), and drops the oldest first. When a day's files are together a little larger, every file is dropped just before it is wanted again, at every level of the chain.

**Test.** `scenarios/known-bug-node-replay-of-a-chain-never-ends.py` is expected to fail.
