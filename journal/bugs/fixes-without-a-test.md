# Fixes without a test

**Found by** a reviewer, a model, in reading the tests' history.

| Fix | Its test, which fails without it |
|---|---|
| Lines by faulty engine | `TestAJobDoesNotWaitBehindOneThatDistrustsTheFleetsOnlyEngine` |
| A doubted leader's refusal in the API | `TestADoubtedLeaderShowsNoJobAndChecksNoSeal` |

**What failed.** The second test changes a record in the leader's memory. Its first version raced with a checkpoint in about one run of 50, since that reads changed records outside the lock. It now takes a backup first, which writes them out.
