# A reader's progress fell when more was shared

**Found by** a tester, a model, in attacking [the fix for readers](a-readers-progress-goes-backward.md).

**How it showed.** A colleague who was given a running sweep's variants one by one read 50%, 33% and 25%.

**Cause.** A reader's figure was a share of their own jobs, and started again when they gained or lost one.

**What failed.** We first held that figure through each share. A colleague who had one far variant, and then the whole sweep, read 97% where its analyst read 24%.

**Fix** (`ledger/setprogress.go`). A reader's figure is now a share of the whole set, in which the jobs that they cannot see count as not begun. It stays true whatever is shared later, so it can be held. Once their own jobs are all done, they read 100%, and a further job starts it again, as it does for a set that has ended.

**Cost.** A reader of one variant in ten sees at most 10% until it is done. The row's shards and the job itself still show their own progress. The figure lets them work out how many jobs the set has, but nothing else about those.

**Tests.** `TestProgressDoesNotFallForAReaderWhoIsGivenMore` and `TestProgressDoesNotFallForAReaderOfSomeJobs`, which no longer excuses a change of sharing. `TestAReaderWhoIsGivenAWholeSweepSeesItsProgress` guards against the false figure.
