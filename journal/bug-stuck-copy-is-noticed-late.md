# Stuck copy is noticed late

This bug is open, and no fix has been tried here. It is what [hangs-are-noticed-late](bug-hangs-are-noticed-late.md) left.

**Found by** a reviewer, a model, in reading [an earlier record](bug-distant-bucket-never-seals.md).

**How it shows.** After slow transfers between servers, a copy of an object that hangs can hold its job up for over twenty minutes.

**Cause.** `Pace` in `internal/objects` stretches each transfer's limit up to 64 times, and nothing watches its bytes.

**A fix to try.** Have a coordinator that takes an object send `peer.News`, as a keeper does. A bucket sends none, so a put there needs the kernel's count of unsent bytes.

**Test.** `TestKnownBug_stuck_copy_is_noticed_late`, in `internal/objects`, is expected to fail.
