# One analyst's queue booked the whole disk

With 3,000 queued jobs, 56 GiB were booked, and another analyst's tiny job was refused.

**Cause.** Room went to whoever asked first, and the default quota is larger than many disks.

**Fix** (`pool/room/standing.go`). A quarter of the room is divided equally among the analysts, and no queue books another's part. [Booking room](../booking-room.md) has the options.

**Test.** `TestNoQueueTakesAnotherAnalystsRoom`, and `scenarios/queued-jobs-book-the-disk.py`, in which the other analyst could not even upload a kernel before.
