# A study's progress goes backward

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A study's progress falls when it submits further jobs.

**Cause.** `viewSet` takes the mean over the jobs so far, and allows for only one more.

**Fix.** The ledger works a set's progress out (`setprogress.go`), and stores it before a new job, a deletion or a seal could lower it. It is the mean of the shares of jobs and of shards that are done, and `flood run` tells the pool about how many shards are to come. Counting jobs alone had shown 80% with 96 of 40,086 shards done. Counting shards alone would show 0% all through the floods, which take most of a fast study's time. A cancel no longer takes the jobs to come out of the count.

**Cost.** The figure can stand still after a job is added. A set that was all done starts again from less if it is extended or sealed, since that is new work. Each job that is added reads its set's current jobs once.

**Test.** `TestLives` checks after every command that no run's progress has fallen. `TestAStudyDoesNotClaimMostOfItsWorkBeforeItsShardsAreDone` is in `internal/pool` too.
