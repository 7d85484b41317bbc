# Stuck copy is noticed late

Part of this bug is open. It is what [hangs-are-noticed-late](hangs-are-noticed-late.md) left.

**Found by** a reviewer, a model, in reading [an earlier record](distant-bucket-never-seals.md).

**How it shows.** After slow transfers between servers, a copy of an object that hangs can hold its job up for over twenty minutes.

**Cause.** `Pace` in `internal/objects` stretches each transfer's limit up to 64 times, and nothing watches its bytes.

**Fix.** A coordinator tells the other end that a copy moves, as a keeper does. A copy that is silent for a minute beyond its usual time is cut off, and earns the next one no more time.

**Cost.** Each copy between servers has one more short message.

**What stays.** A bucket tells nothing, and nor does a coordinator of 0.6.0. The kernel's count of unsent bytes would not do: a proxy may take a whole object at once and pass it on slowly, which looks just like a hang. A shorter limit would bring back [the earlier bug](distant-bucket-never-seals.md).

**Tests.** `TestACopyHasAllItsTimeOnlyWhileItMoves`, in `internal/objects`. `TestKnownBug_stuck_copy_is_noticed_late` fails on a write to a bucket.
