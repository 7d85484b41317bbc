# A follower went on reading for an opinion that nobody awaited

**Found by** a reviewer, a model, in reading [the design of second opinions](../second-opinions.md).

**How it showed.** It was read from the code. The leader waits a second for an opinion. A follower that had to load a large set's jobs went on after that, under its lock, once for each request.

**Cause.** `GiveOpinion` heeded its request's end only while it waited for the log.

**Fix** (`coordinator/opinions.go`). It now looks before each step of 256 jobs.

**Cost.** None.

**Test.** `TestAFollowerStopsReadingForAnOpinionThatNobodyAwaits` failed without the fix.
