# Node crawled through a long chain

**Found by** a tester, a model, in attacking the fix that caused it.

**How it shows.** 24 steps over a folder of 20,000 files had not ended after 330 s. Release 0.6.0's replayer took 51 s.

**Cause.** Only 16 steps stayed laid out, and each shard goes through all in turn.

**Fix.** Steps stay until they have a million files together.

**Cost.** Each thread may hold that many nodes. A chain with more was laid out again for each shard, until [a later fix](node-lays-a-chain-out-for-each-shard.md).

**Test.** `replayer/test/infolder.test.js`.
