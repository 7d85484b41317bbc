# Accepted jobs booked no room

The project knew of this, and a tester wrote its script. Sixteen jobs with results of 16 MB were accepted on disks of 256 MiB. They filled the disks, and eleven stood.

**Cause.** Each submission was checked against the same free room.

**Fix** (`api/room.go`). An unfinished job keeps what its result may take, less what it stores already, from the moment that it passes the check. That counts against its analyst's quota too, or a small quota could book a whole disk.
As much again, up to 256 MiB in all, is kept for the copies in the log. Uploads respect the bookings.

**Cost.** The booking is the uncompressed size, at most about 64 MiB a job, so a long queue of maps on a small disk is refused sooner than it must be.

A sweep of maps that are mostly zero is the worst case. Paused jobs keep their room too, and so can have an upload refused. Both were looked at again, and left: nothing shows before a job has run how well it compresses, and a paused job needs its room when it resumes.

**`concat` outputs.** No contract shows their size, and to book their limit would refuse ordinary sweeps. `submit` already tried some shards of such a job, and now tells the pool their mean. Without that the pool books one row from each shard.
To scale up a running job's stored bytes was considered, and dropped: they include its sums, so a sweep would book its limit many times over, and shut every upload out.

**Rows that nobody declared.** A job with many rows from each shard was still booked too low if its shards were too slow to try, or a script said nothing. Such a job now books more as it goes, or waits: see [booking room](../booking-room.md).
The test of the open bug asked that a third such job be refused before any had run, which no pool can know. `TestJobsThatWriteMoreThanTheyDeclaredKeepToTheQuota` runs the three, and fails without the fix.

**Test.** `TestUnfinishedJobsKeepTheRoomForTheirResults`, `TestRoomIsKeptForOneRowFromEachShard` and `TestRoomIsKeptForTheRowsThatTheSubmitterExpects`. The script now has 3 jobs sealed and 13 refused.

The script of reclaiming-fills-disk relied on this bug: it submits twelve jobs with 30 MB of results each to disks of 320 MiB. With 300 shards a job in place of 1,000, it pauses them at the same point, still fails on 0.4.0, and passes now.

## Three tries at booking in mid-job

Each had the leader take the size of decided blocks, and book more room or fail the job. Sixteen jobs of 16 MB on disks of 256 MiB were the trial.

| Try | What came of it |
|---|---|
| Scale the first 16 blocks up, and fail a job that does not fit (6e32be04) | The trial passed, but a tester, a model, failed sound jobs with it. One of 4.8 MB whose first shards write most failed on empty disks. Another failed when a coordinator restarted beside a full one. It also ignored the quota: 40 MB stored 342. It was undone. |
| Fail a job only for what it has written | All sixteen grew together and stopped at a quarter. None was sealed. |
| Let a guess only hold a job back behind others, and check the quota | The tester's small job and quota passed. With 500 shards a job, the fourth sealed job then filled the disks, since small values are in the log and the store three times over. It still failed jobs on one look at the disks. |

One part stayed. The applied log kept 128 MiB, four times the reserve of such a disk, and so stopped the pool by itself. It now keeps less on a disk under 4 GiB that runs short, where a coordinator that was away then needs a snapshot sooner. `TestTheLogKeepsLessOfASmallDiskThatRunsShort` fails without that.

## A minority's disk still filled

With [booking as a job goes](../booking-room.md), the script passed several times, with 24 MiB or more free. Then it ran beside two dozen other scenarios, and one of the three disks had nothing free after the fourth round. Twelve of the sixteen jobs had been sealed, and the others waited with the right reason.

**Cause.** The leader goes by the disks that a majority needs, and takes the others to be much the same. They were not. Measuring each folder as the script ran showed 87, 79 and 22 MiB free at one moment, with equal objects: the logs had 55 to 94 MiB, and the stores 19 to 73.
The log is dropped in files of 32 MiB, and the store is flushed after 64 MiB, which members do in turn on purpose. Each step was as large as that disk's whole reserve.

To go by the fullest disk was not built, since one full disk must not stop the pool.

**Fix** (`replica/flush.go`). On a disk under 4 GiB, both steps shrink with the disk. The script is unchanged. On three crowded cores its least free room was 22 and 29 MiB in two runs before, and 61 to 76 MiB in five runs after, of all three sizes. No run of these reached zero, so the margin is the evidence.
The cost is more flushes on such a disk. `TestASmallDisksLogGrowsAndShrinksInSmallSteps` checks the log's files.

The script took two minutes, and passed on most runs even without the fix, so it is no longer among the scenarios. Commit 49182aee has it.
