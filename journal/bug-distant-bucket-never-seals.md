# A job of maps was never sealed with a distant bucket

A tester of buckets found this. With a bucket that takes 30 ms a request, a job of 800 small maps stood at 100% for good.

**Cause.** A keeper reads a job's pages one after another. Its time for a task went by bytes alone, so the second keeper always ran out of it.

**Fix.** It also has half a second for each object (`Task.Patience`).

**Cost.** A keeper that hangs, but is still heard, can hold the last step of a job of maps for up to 34 minutes. The reads are no faster: sealing and exporting such a job take a request's time for each page.

**Test.** `TestAKeeperHasTimeToReadEveryPageFromADistantBucket`, and the tester's script.
