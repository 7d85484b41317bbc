# Accepted jobs booked no room

The project knew of this, and a tester wrote its script. Sixteen jobs with results of 16 MB were accepted on disks of 256 MiB. They filled the disks, and eleven stood.

**Cause.** Each submission was checked against the same free room.

**Fix** (`api/room.go`). An unfinished job keeps what its result may take, less what it stores already, from the moment that it passes the check. That counts against its analyst's quota too, or a small quota could book a whole disk.
As much again, up to 256 MiB in all, is kept for the copies in the log. Uploads respect the bookings.

**Cost.** The booking is the uncompressed size, at most about 64 MiB a job, so a long queue of maps on a small disk is refused sooner than it must be.

A sweep of maps that are mostly zero is the worst case. Paused jobs keep their room too, and so can have an upload refused. Both were looked at again, and left: nothing shows before a job has run how well it compresses, and a paused job needs its room when it resumes.

**`concat` outputs.** No contract shows their size, and to book their limit would refuse ordinary sweeps. `submit` already tried some shards of such a job, and now tells the pool their mean. Without that the pool books one row from each shard.
To scale up a running job's stored bytes was considered, and dropped: they include its sums, so a sweep would book its limit many times over, and shut every upload out.

**Still open.** A job with many rows from each shard is booked too low if its shards are too slow to try, or a script submits it and says nothing. The pool cannot know without running it. `TestKnownBug_accepted_jobs_lack_room` shows it.

**Test.** `TestUnfinishedJobsKeepTheRoomForTheirResults`, `TestRoomIsKeptForOneRowFromEachShard` and `TestRoomIsKeptForTheRowsThatTheSubmitterExpects`. The script now has 3 jobs sealed and 13 refused.

The script of reclaiming-fills-disk relied on this bug: it submits twelve jobs with 30 MB of results each to disks of 320 MiB. With 300 shards a job in place of 1,000, it pauses them at the same point, still fails on 0.4.0, and passes now.
