# Stopping a study dropped nearly all of its work

A tester, a model, found this. A study had 4,000 accepted years, and 2 accepted floods in another job. `stop` cut both jobs to 2 shards, for good.

**Cause.** A study was cut as a sweep is, to one length. But its jobs' shards have nothing in common. The guard that refuses such a stop of one job was not asked for a set.

**Fix** (`ledger/setstop.go`). From version 6 of the rules, each job of a study is cut to what it has done itself. A sweep still comes to one length, so the leader refuses a stop that names no shards and would keep under a quarter of what its unfinished jobs have done. That guard also covers a study in mid-upgrade.

**Cost.** A stopped study's jobs may have different lengths. `--shards` still gives them one.

**Tests.** `TestNoStopOfAStudyFailsAJobOrShrinksWhatItHasDone` stops 300 random studies, and fails without the fix. So do `TestLives` and `TestStoppingAStudyCutsOnlyItsUnfinishedJobs`, which used to expect the common length. `TestASweepIsNotCutToAlmostNothingUnasked` has the guard. The tester's script now keeps 4,057 of 4,057 shards.
