# Node replay of a chain never ends

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** In the replayer for Node, each step of a chain that keeps over 128 MiB of files multiplies the time.

**Cause.** `fillKeptFolder` in `replayer/kept.js` keeps only the latest 128 MiB of an input's files (RECENT_BYTES), and drops the oldest first. When a day's files are together a little larger, every file is dropped just before it is wanted again, at every level of the chain.

**Fix.** The threads keep the files in one temporary folder, and only one of them makes each. The six days now match in 17 s. [The design](../replaying-a-chain.md) has the options and the cost.

**Test.** `replayer/test/remake.test.js`.
