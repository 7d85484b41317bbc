# A paused job keeps borrowed room

A part of this bug is open.

**Found by** a reviewer, a model, in reading [the design of room](../booking-room.md).

**How it shows.** On a nearly full disk, a job that was accepted can lack the room that it booked, until a paused job is resumed or cancelled.

**Cause.** A running job may borrow what queued ones have booked, for values that wait for their neighbours. It gives that back as it goes on, which a paused job does not.

**Fix** (`room/tenants.go`). A job now borrows only from its own analyst's queue. That analyst can resume or cancel it.

**Cost.** On a disk that others' queues have nearly all booked, a job with large values is slowed sooner.

**What stays.** A paused job can hold what its own analyst's queued jobs have booked. It also keeps its working room, of which the bookings leave only one free. To mend both, the pool would have to drop such values when the room is wanted, and run their blocks once more after the pause. That has not been tried.

**Tests.** `TestAPausedJobHoldsNoneOfAnotherAnalystsBooking`, in `internal/pool/room`. `TestKnownBug_paused_job_keeps_borrowed_room` is expected to fail.
