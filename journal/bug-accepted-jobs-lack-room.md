# Accepted jobs booked no room

The project knew of this, and a tester wrote its script. Sixteen jobs with results of 16 MB were accepted on disks of 256 MiB. They filled the disks, and eleven stood.

**Cause.** Each submission was checked against the same free room.

**Fix** (`api/room.go`). An unfinished job keeps what its result may take, less what it stores already, from the moment that it passes the check. That counts against its analyst's quota too, or a small quota could book a whole disk.
As much again, up to 256 MiB in all, is kept for the copies in the log. Uploads respect the bookings.

**Cost.** The booking is the uncompressed size, at most about 64 MiB a job, so a long queue of maps on a small disk is refused sooner than it must be.

**Still open.** `concat` outputs are not booked, since no contract shows their size, and to book their limit would refuse ordinary jobs. `TestKnownBug_accepted_jobs_lack_room` shows it.

**Test.** `TestUnfinishedJobsKeepTheRoomForTheirResults`. The script now has 3 jobs sealed and 13 refused.

The script of reclaiming-fills-disk relied on this bug: it submits twelve jobs with 30 MB of results each to disks of 320 MiB. With 300 shards a job in place of 1,000, it pauses them at the same point, still fails on 0.4.0, and passes now.
