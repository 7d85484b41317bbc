# A restore that has heard nobody takes the pool over

Found by a tester of the operator's tools, a model, in trying [the fix for unused restores](unused-restore-takes-over.md).

**How it shows.** c1 loses its disk. The operator restores a backup there, and does not start it. c2 and c3 seal a job. Later c3's disk is replaced, and c1 and c3 start while c2 is down. They serve the backup without a halt, and the job is gone. c2 keeps its folder, and the pool can be restored from it.

**Cause.** A restore serves once most of its coordinators have joined it. c1 and c3 hold the same as in a restore that is meant, with one host dead: a restored folder, an empty one, and notes of the former pool. Only c2 knows better. Gateways know of later writes in both cases, since every restore loses some. So no rule without clocks can refuse the one and allow the other.

**Tried.** A restore that admits nobody until all its coordinators are up, as at a founding. It is one line, but then no pool is restored while one of its hosts is down. Three tests require that: `TestBackupAndRestore`, `TestAPoolRestoredWithoutSomeObjectsNeedsOnlyAMajority` and `TestAnEmptiedCoordinatorOfThePoolTakesNoSeatInADrill`. They failed, and it was undone.

**Not tried.** Each node could note when it last saw the pool work, and shun a restore from before then. That compares the clocks of different hosts, and a slow one would stop a restore that is meant.

**Fix.** A restore admits nobody until the operator runs `tidepool recover`, which refuses while a coordinator is silent or has data, unless that is named as lost. See [timeline.md](../timeline.md).

**Test.** `scenarios/unheard-restore-takes-over.py`, and `TestARestoreThatHasHeardNoSoundDiskTakesNoEmptyOne` in `internal/node`.
