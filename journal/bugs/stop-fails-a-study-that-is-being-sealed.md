# A stop failed a study that was being sealed

A tester, a model, found this. A screened study's years rest on its floods. While both were being sealed, `stop` replaced the floods with a shorter job. The years still rested on the cancelled one, so they failed, with all their accepted shards.

**Cause.** A stop did not ask what rests on the job that it cuts. That held for a stop of one job too.

**Fix** (`ledger/stop.go`, `ledger/setstop.go`). From version 6 of the rules, a job that a live job rests on is not cut. A study's stop leaves it whole, a sweep's runs the variant again shorter, and a stop of that job alone is refused and names the other. In mid-upgrade the leader refuses such a stop.

**Cost.** The job that is spared runs to its end.

**Tests.** `TestAStopSparesWhatLaterJobsRestOn` and `TestLives` fail without the fix, and the tester's script passes.
