# Chain replay holds every step

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** The replay of a chain of jobs needs the memory of all its steps at once.

**Cause.** `workshop.shard` in `replay/remake.go` runs a source's shard inside its reader's call to path_open, so each reader stays in memory until its whole chain has ended. `workshop.runner` also keeps each source's compiled program until the end. `replayer/worker.js` nests in the same way.

**Test.** `scenarios/known-bug-chain-replay-holds-every-step.py` is expected to fail.
