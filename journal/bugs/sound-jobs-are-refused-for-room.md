# Sound jobs are refused for room

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](../booking-room.md).

**How it shows.** A job whose outputs are mostly zero is refused for lack of room, though it would fit.

**Cause.** A job books its outputs' size before compression.

**A fix to try.** Book by the packed size of the shards that `submit` tries. That is no bound, since a sum of sparse maps can be dense. So the leader would also have to hold back a job whose sums pass their booking, as it does for rows.

**Test.** `scenarios/known-bug-sound-jobs-are-refused-for-room.py` is expected to fail.
