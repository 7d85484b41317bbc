# A job of maps was never sealed with a distant bucket

A tester of buckets found this. With a bucket that takes 30 ms a request, a job of 800 small maps stood at 100% for good.

**Cause.** A keeper reads a job's pages one after another. Its time for a task went by bytes alone, so the second keeper always ran out of it.

**Fix.** It also has half a second for each object (`Task.Patience`).

**Cost.** A keeper that hung, but was still heard, could then hold the last step of a job of maps for 34 minutes, which [has been mended since](hangs-are-noticed-late.md). The reads are no faster: sealing and exporting such a job take a request's time for each page.

**Test.** `TestAKeeperHasTimeToReadEveryPageFromADistantBucket`, and the tester's script.
