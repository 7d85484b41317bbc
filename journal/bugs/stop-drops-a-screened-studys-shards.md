# A stop dropped a screened study's shards

A tester, a model, found this. [A fix](stopping-a-study-drops-nearly-all.md) had left it. While a study was being sealed, a stop with no length cut 1,500 screened shards to the 96 that were accepted.

**Fix.** A stop counts every shard that has outputs. That costs nothing.

**Tests.** `TestAStopSparesWhatLaterJobsRestOn` fails without the fix, and the tester's script passes.
