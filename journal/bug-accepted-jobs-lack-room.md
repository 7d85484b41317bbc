# Accepted jobs booked no room

The project knew of this, and a tester wrote its script. Sixteen jobs with results of 16 MB were accepted on disks of 256 MiB. They filled the disks, and eleven stood.

**Cause.** Each submission was checked against the same free room.

**Fix** (`api/room.go`). An unfinished job keeps what its result may take, less what it stores already, from the moment that it passes the check. That counts against its analyst's quota too, or a small quota could book a whole disk.
As much again, up to 256 MiB in all, is kept for the copies in the log. Uploads respect the bookings.

**Cost.** The booking is the uncompressed size, at most about 64 MiB a job, so a long queue of maps on a small disk is refused sooner than it must be.

A sweep of maps that are mostly zero is the worst case. Paused jobs keep their room too, and so can have an upload refused. Both were looked at again, and left: nothing shows before a job has run how well it compresses, and a paused job needs its room when it resumes.

**`concat` outputs.** No contract shows their size, and to book their limit would refuse ordinary sweeps. `submit` already tried some shards of such a job, and now tells the pool their mean. Without that the pool books one row from each shard.
To scale up a running job's stored bytes was considered, and dropped: they include its sums, so a sweep would book its limit many times over, and shut every upload out.

**Test.** `TestUnfinishedJobsKeepTheRoomForTheirResults`, `TestRoomIsKeptForOneRowFromEachShard` and `TestRoomIsKeptForTheRowsThatTheSubmitterExpects`. The script now has 3 jobs sealed and 13 refused.

The script of reclaiming-fills-disk relied on this bug: it submits twelve jobs with 30 MB of results each to disks of 320 MiB. With 300 shards a job in place of 1,000, it pauses them at the same point, still fails on 0.4.0, and passes now.

## Rows that nobody announced

A job with many rows from each shard was still booked too low if its shards were too slow to try, or a script said nothing. The pool cannot know without running it, so no check at submission can be right.

**Fix** (`coordinator/booking.go`). The leader takes the size of each decided block, less the most that its other outputs can have. From 16 samples on it scales them up to the whole job, but lets the largest stand only for itself. If that is over a quarter more than was booked, it logs a new booking, or fails the job for the reason that would have refused it.
A job that has its room is not judged again when another program takes the disk. A job that is over an eighth done keeps its work.

On disks of 256 MiB two more things filled them. The applied log kept 128 MiB, four times the reserve, and now keeps less on a disk under 4 GiB that runs short (`replica/flush.go`). And a sealed result takes no room in the store until that is flushed, which a new booking now allows for.

**Cost.** Such a job fails where it waited, and loses up to an eighth of its work. A large value counts by its voter's word, so on nearly full disks one who overstates it can fail a job. A booking is never lowered. On small disks a coordinator that was away needs a snapshot sooner.

**Test.** Those in `coordinator/booking_test.go`, of which three fail without the fix, and `TestTheLogKeepsLessOfASmallDiskThatRunsShort`. They replace a test that wanted a refusal at submission. `bugs/fixed/accepted-jobs-lack-room.py` runs it on real processes.
