# Liar's size stalls a job

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](booking-room.md).

**How it shows.** One volunteer who overstates a value's size can make a job wait, where under about 500 MiB of room or quota is left.

**Cause.** No vote is on a value's size, so the leader asks for room on its holder's word.

**A fix to try.** Run the block again until three owners have stated as much. The unreleased commit 9a120605 has such a fix.

**Test.** `TestKnownBug_liars_size_stalls_a_job`, in `internal/coordinator`, is expected to fail.
