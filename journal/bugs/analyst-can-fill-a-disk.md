# An analyst could take the room of others' jobs

**Found by** a reviewer, a model, in comparing the page on security with [the design of room](../booking-room.md). That page says that an analyst cannot fill a disk.

**How it showed.** An accepted job could lack its room in two ways. A new submission went ahead of what a running job had booked since it began. And a paused job kept what it had borrowed from queued ones.

**Cause.** The first booking was only in the leader's memory, where the API did not look. The second rested on every running job coming to its end.

**Fix.** [The API now sees the leader's bookings](new-job-takes-booked-room.md), since 66d00401. A job no longer borrows from other analysts. What is left of that half is [an open bug](paused-job-keeps-borrowed-room.md).

**Tests.** `TestANewJobTakesNoRoomThatARunningOneHasBookedSince` and `TestAPausedJobHoldsNoneOfAnotherAnalystsBooking`, in `internal/pool/room`.
