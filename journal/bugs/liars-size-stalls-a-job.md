# Liar's size stalls a job

**Found by** a reviewer, a model, in reading [an earlier record](../booking-room.md).

**How it shows.** One volunteer who overstates a value's size can make a job wait, where under about 500 MiB of room or quota is left.

**Cause.** No vote is on a value's size, so the leader asks for room on its holder's word.

**Fix.** If a stated size would have the job wait for over 64 KiB more, the block is run again until three owners state as much. Fewer do if no more are at work, or after 32 runs.
Files had the same fault: a padded cargo set the room for the next. Now only a sound one does, and keepers refuse padding.

**Cost.** A job that truly lacks the room runs a few large blocks twice more before it waits.

**Test.** `TestHoldersThatOverstateTheirValueStopNoJob` and `TestAVoterWhoPadsItsFilesStopsNoJob`.
