# Chain replay holds every step

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** The replay of a chain of jobs needs the memory of all its steps at once.

**Cause.** `workshop.shard` in `replay/remake.go` runs a source's shard inside its reader's call to path_open, so each reader stays in memory until its whole chain has ended. `workshop.runner` also keeps each source's compiled program until the end. `replayer/worker.js` nests in the same way.

**Fix.** A source's shard that opens a missing file is ended, and starts again once the file is made. At most eight idle sources stay loaded. The replay of 30 steps of 128 MiB took 4 GiB, and its largest process now takes 188 MiB. [The design](../replaying-a-chain.md) has the options and the cost.

**Test.** `TestAChainHoldsFewStepsAndEndsEachShardOnce`, `TestTheLongestChainReplays`, and `replayer/test/remake.test.js`.
