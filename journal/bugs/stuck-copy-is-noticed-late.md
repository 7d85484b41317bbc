# Stuck copy is noticed late

This bug is fixed. It is what [hangs-are-noticed-late](hangs-are-noticed-late.md) left.

**Found by** a reviewer, a model, in reading [an earlier record](distant-bucket-never-seals.md).

**How it shows.** After slow transfers between servers, a copy of an object that hangs can hold its job up for over twenty minutes.

**Cause.** `Pace` in `internal/objects` stretches each transfer's limit up to 64 times, and nothing watches its bytes.

**Fix.** A coordinator tells the other end that a copy moves, as a keeper does. A copy that is silent for a minute beyond its usual time is cut off, and earns the next one no more time.

**Cost.** Each copy between servers has one more short message.

**A bucket** tells nothing. The kernel's count of unsent bytes would not do: a proxy may take a whole object at once and pass it on slowly, which looks just like a hang. A shorter limit would bring back [the earlier bug](distant-bucket-never-seals.md). So a write to a bucket is not cut off. After 30 s, and a second for each MiB, another try runs beside it, and whichever ends first counts (`hedge.go`). Only one such try runs at a time, so a slow link carries at most one write more.

**Tests.** `TestACopyHasAllItsTimeOnlyWhileItMoves`, in `internal/objects`. `TestAWriteThatHangsIsOvertakenAndASlowOneIsNotCutOff` replaces a test in which every write hung, and which asked for an early error. That cannot be told from a slow link, and would not have ended the job.
