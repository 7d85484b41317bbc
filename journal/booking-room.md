# Room has one owner

## The problem

Five packages decided who could use the disks. The API compared a submission with sums that the ledger made by walking every job, and the leader measured each running job by itself against the same free room.
That had three results.

- One queue could book everything. With 3,000 queued jobs, 56 GiB were booked and 0.4 stored, and another analyst's tiny job was refused.
- Any number of jobs could start, each counting on the whole of the free room for its sums.
- A job that wrote more rows than it had declared was never stopped. [Sixteen of them](bugs/accepted-jobs-lack-room.md) filled disks of 256 MiB to the last byte, or passed their analyst's quota.

Package `internal/pool/room` now makes all these decisions, and is pure. The ledger keeps running totals for it. Commits 93d33072, ffb54aca and 18f9613e built that, and the design before is at commit 73b69fef.

## What a submission books

| Option | Why, or why not |
|---|---|
| Only the root, and the kept subtrees when the job starts | Not built. A job of 682 sums would book 8 kB and not 19 MB. But a sealed job keeps its subtrees, so that room never comes back, and the pool would accept jobs that can never start. Those 3,000 jobs had stored little only because they had not run. |
| The limit of each `concat` output | Not built. A sweep of 500 would book 62 GiB for each such output. |
| An analyst may book three times what is left unbooked | Not built. Each greedy analyst leaves a quarter, so eight leave 1 MB of 56 GiB. |
| **The whole result, as declared. A quarter of the room is divided equally, and no queue books another analyst's part.** | Chosen. With 59 greedy analysts on 56 GiB, the sixtieth still gets ten jobs of 19 MB. One job by itself may take the parts, so it can still use most of an empty disk. |

The price is that a long queue is refused at three quarters of the room, in a pool of many analysts.

## Working room

A job that is held to its lowest shards needs one value for each level of a page, and two more copies of its root. It gets that when it starts, beside its booking.
It may borrow what its own analyst's queued jobs have booked. Bookings leave the largest working room free, so the jobs can always end one at a time.

Nothing may wait in a circle. So a job holds its working room only while it can run, and if nobody holds any, the first that waits starts.
We first thought that pausing was the only case. A holder can also lack agents, wait for a source, or stand in its analyst's line behind the very job that waits for its room.
`TestJobsThatLackWorkingRoomRunOneAfterTheOther` hangs without the rule for the last.

A sweep's variants share one working room, or most of a large sweep could not start. While any room is loose they all run. When none is, they end one after another.

## Jobs that pass what they declared

The three earlier tries each failed a job, on a forecast or on one look at the disks. This one fails none. The leader counts a job's rows as each value comes, and a value with no room stays with its voter.
That must be done for each value, since a small job has all its leases out before any review. A forecast only orders the jobs: the first gets all that it seems to need, and the next what that leaves.

No rule can promise an end to such a job. Either the pool books the limit, and refuses ordinary sweeps, or it may accept more than fits. What is left is to wait or to fail, and waiting loses no work.

`scenarios/known-bug-accepted-jobs-lack-room.py`, of 49182aee, submits sixteen jobs with 16 MB of undeclared rows each to disks of 256 MiB, and deletes the sealed ones whenever nothing moves. Before, each was run once. After, the table has the worst of two or three runs.

| Values | Before | After |
|---|---|---|
| 16 MB | 6 sealed, then 0 MiB free and all work paused | All sealed, 3 or 4 at a time, with at least 34 MiB free |
| 400 kB | 5 sealed, then the same | The same, with at least 24 MiB free |
| 32 kB | not run | All sealed, 1 to 3 at a time, with at least 41 MiB free |

Another analyst's small job ends in every round. At first it did not: its 240 bytes of rows were undeclared too, and the large job had taken all the rest. So every job may write 64 KiB more than it declared.
The script first asked that the reserve of 32 MiB stay untouched, and one run had 31. The log is meant to use the reserve, so it now asks that no disk count as full.

## A rule that had to come back

Release 0.5.0 kept as much again as was booked, up to 256 MiB, for copies in the log. We took the working room to replace that (commit ffb54aca).
A sweep of 19 variants with values of 38 kB then stopped for good on disks of 256 MiB: the log had 59 MiB, the store 75 and objects 84. Those copies outlive the jobs that made them.
With the old rule back, 10 variants are accepted, and all end. When the first had 128 shards, the last had 64. The least free was 20 MiB, so the margin on such a disk is thin: the log's files are of 32 MiB, whatever the disk.

## What is left

- Bookings are of uncompressed sizes, and a job cannot declare less than its contract allows. So a sweep of maps that are mostly zero is refused sooner than it must be.
- The size of a held value is its holder's word until it has come. A liar can so make a job wait, where less than about 500 MiB of room or quota is left.
- A paused job [keeps what it had borrowed](bugs/paused-job-keeps-borrowed-room.md).

## Larger pages

Once jobs booked only their larger pages, a tester, a model, queued jobs of 300 to 1,024 shards with values of 48 KB on disks of 96 MiB, until one was refused. Sixty stand-ins then ran them. Each job was little, so all began at once, and each was measured alone against all the free room.

| Build | Accepted | Ended |
|---|---|---|
| Only the pages are booked | 71 | 24 and 25, in two runs. Then the disks were full. |
| Other jobs' unmerged values count too | 71 | 32. The rest found no room to merge. |
| **And each job books one page of unmerged blocks** | 25 | all, in one run |

The last adds at most 63 values to a booking. It is slack and no bound, since a job can have several pages under way. `estimate` leaves it out. `TestManyLittleJobsMergeBeforeTheyFillTheDisk` and `TestOnlyNewJobsOfLightShortShardsGetLargePages` check the two changes.

## The rules in detail

These are the details behind [the manual](../docs/bulk-data.md#room), as of release 0.8.0.

If no shard ends within 3 s of `submit`, the pool expects one row from each. A job that needs under 4 MiB of working room never waits for it.

A running job may also use the room that no other running job counts on. It is measured against that free room. In the first two rows, what other jobs store beyond their bookings counts too:

| The job stores | What it does |
|---|---|
| Half as much as is free | It adds up neighbouring values as soon as it can, and deletes them. Values of over 4 KiB then travel as large ones do. A job of small values does so only if the rest will not fit. |
| Twice as much | Volunteers keep each value until its neighbours are decided too. `accepted` lags, but no run is lost. |
| Sixteen times as much, or its analyst is over quota | It runs only its lowest 256 unfinished shards, and `status` says why. |

Each coordinator holds 64 MiB of *ballast* in 16 files, and gives one to its log whenever that finds no room. Its store may have half of them. So elections, `job cancel` and `job delete` still work.

`doctor`'s line `progress` and the alert `TidepoolStalled` notice a pool that has work and makes none, whatever the cause. They fire when the log has committed
nothing for 10 s, or no job has moved for a minute. Jobs of long shards get longer.
