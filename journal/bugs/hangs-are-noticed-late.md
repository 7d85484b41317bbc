# Hangs are noticed late

**Found by** a reviewer, a model, in reading [an earlier record](distant-bucket-never-seals.md).

**How it shows.** A server that hangs can hold up a job of maps for over half an hour.

**Cause.** A keeper's time depends on its task's size, and not on its progress. The test reads only that limit. A stuck copy waits 20 minutes, and a download 10, in the same way.

**Fix.** A keeper sends the leader an interim answer in each second in which its task has moved. The task's time, now three minutes at most, counts from the last of those.
[Copies of objects](stuck-copy-is-noticed-late.md) still have limits by their size.

**Cost.** A keeper of release 0.6.0 sends none. A task that takes it longer goes to another, or is tried again with more time.

**Test.** `TestAKeeperThatHangsIsNoticedSoonHoweverLargeItsTask`, `TestAKeeperHasTimeToReadEveryPageFromADistantBucket` and `TestNewsReachTheCallerBeforeTheAnswer`.
