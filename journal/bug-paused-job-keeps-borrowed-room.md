# A paused job keeps borrowed room

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [the design of room](booking-room.md).

**How it shows.** On a nearly full disk, a job that was accepted can lack the room that it booked, until another analyst resumes or cancels a paused job.

**Cause.** A running job may borrow what queued ones have booked, for values that wait for their neighbours. It gives that back as it goes on, which a paused job does not.

**A fix to try.** Drop such values when the room is wanted, and run their blocks once more after the pause.

**Test.** `TestKnownBug_paused_job_keeps_borrowed_room`, in `internal/pool/room`, is expected to fail.
