# The finer rules of storage and leadership

The manual says [what an operator does](../docs/storage.md), and [how data is stored](../docs/storage-design.md). The thresholds and rare cases below ask nothing of an operator, and hid the steps of a recovery. So they are collected here, as they stand in 0.6.0.

## [When a leader gives way](judging-a-leader.md)

| Cause | Threshold |
|---|---|
| A slow disk | Its followers outrun it for a second, its store stalls for 2 s, or it applies nothing for 15 s. |
| A lagging network | For 5 s, its round trip to a majority is 0.14 s more than twice another's. For ten minutes no other leader then steps down for this. Nor does one while it sends a backup or a copy of its store. |
| Failing requests | No gateway is linked to it. A silent link ends after 10 s. A gateway also ends its link if requests fail, and a new connection with large packets then works only to another coordinator. |
| Failing objects | None has been stored in 12 s of tries, for another reason than full disks. Or too few of the coordinators that it reaches have room. Neither counts during a backup or a copy of the store. |
| A failing log | Nothing has been committed for 7 s. |

In the last three cases it gives way 3 s later, if another coordinator knows of no reason to fail too. After failing at objects or the log, it does not offer to lead for 30 s. That time and the log's limit double each time, up to 16 times as long. So a fault of the whole pool costs few elections, and a very slow link still makes progress.

A leader that cannot reach the bucket gives way within half a minute. A read from the bucket that brings nothing for 30 s fails. Only S3's own answers count, so a bare 404 or 200 from a proxy is a fault. Once an object has taken 20 s to write or read on a disk, that coordinator refuses more, and `doctor` says so.

## [When cells move](real-cells.md)

A coordinator that falls silent, or stops applying the log, loses all its cells. One that only lags loses them one at a time. It gets them back once it has kept up for a while, and `internal/coordinator/placing.go` has those times. One that some gateway cannot reach gets none. The leader logs each change as `giving out the cells`. The record of [the pool's last day](surveys-and-the-last-day.md) lasts while any coordinator runs.

## [Long steps](long-steps.md)

- A ban, a catch or `tidepool seal` can call for millions of blocks to be counted again. Each command counts a few thousand, which takes up to 20 s for the largest job. The job cannot end meanwhile.
- One step is not divided. A catch or a ban first marks every sealed job that its worker voted in, which holds the pool up for about 2 s if those are 100,000.
- Requests go ahead of waiting votes, for up to a quarter of a busy leader's time. A read of many jobs or workers gives way each millisecond.
- A new leader gives out no work until the gateways have reported their agents. It waits 0.5 s for a silent one, and at most 10 s for all.

## [Rejoining and old disks](empty-and-old-disks.md)

- A coordinator with no room for a copy of the leader's store beside its own gives up its vote, deletes its own store once the others have admitted it again, and rejoins. If that is not enough, it also deletes the objects that the leader calls dead. If no leader is left to admit it, it takes its vote back, and tries again.
- The sender of such a copy gives up after 30 s without a MiB, and frees its own old files. A leader keeps its log for one that is catching up only while 1 GiB is free.
- A pool of copies that has an empty disk among them resumes only in one case: most folders are the very ones that copies had replaced, as their `tally.v1` shows, and those copies ended in a halt. That lets an operator put the newer disks back.
- A copy from before the pool grew waits for the later coordinators, which it knows from `members.toml`, or from `added.toml` if it was alone and has no such note. One that knows of none waits 3 s for them to call.
- A coordinator that comes back with writes that the others have lost keeps its disk, does not vote, and halts the pool. It can tell for 128 changes of leader.
- A restore deletes what an unfinished one wrote, and refuses if it finds another store. `recover` refuses while any coordinator leads a pool at work.
- After a restore, or a start on copies, machines that join get ids of ten digits, so that an old id never means another machine.
- A gateway or keeper stops dialling the addresses that it has learnt once its `[coordinators]` are changed to a list with none of those.
- Before a pool goes down to one coordinator, that one reads its log, its store and its objects.

## [Comparing states](comparing-states.md)

Each second in which anything is logged, every coordinator hashes the same sample of its ledger. The sample moves on each time, and always has a running hash of how each block was counted. It leaves out speeds and costs, which only steer the dispatcher, and the votes of small sealed jobs. Stored values and files have hashes of their own.

## [What stays in memory](the-past-in-the-store.md)

Memory has the records of the last 2,048 ended jobs to be used, and of up to 50,000 idle workers. It also has every worker that has voted lately, is vouched for, has been caught or was ever banned, and the lists of uploaded files and of objects.

## [Room](booking-room.md)

If none of `submit`'s trial shards ends within 3 s, the pool expects one row from each shard. Beside all bookings the disks keep as much again, up to 256 MiB, for copies in the log. Bookings always leave enough working room for one job. A sweep's variants share theirs, and a job that needs under 4 MiB never waits.

A running job may also use the room that no other running job counts on. It is measured against that free room:

| The job stores | What it does |
|---|---|
| Half as much as is free | It adds up neighbouring values as soon as it can, and deletes them. Values of over 4 KiB then travel as large ones do. A job of small values does so only if the rest will not fit. |
| Twice as much | Volunteers keep each value until its neighbours are decided too. `accepted` lags, but no run is lost. |
| Sixteen times as much, or its analyst is over quota | It runs only its lowest 256 unfinished shards. |

The ballast is 16 files. A coordinator gives one to its log whenever that finds no room, and its store may have half of them. A store file with both live and deleted values is rewritten only while 256 MiB, or a sixteenth of the disk, is free. A gateway passes on from the leader, at each request, a file that does not fit its cache.

## [Values](keepers.md) and [kept files](keeping-files.md)

- A keeper that was wrong is asked last for ten minutes. So is one that a gateway cannot reach, and for small values a coordinator that lags behind the log.
- Among three or more coordinators, each of a running job's values is on all but one. A backup does not count the lost ones against itself, since their shards are run again.
- Small values go through the log if they are tiny or come slowly, or if no batch can be put.
- A large value waits for its group while the pool decides more than 32 such shards a second. Its block is run again if the agent has not sent it after 15 s, or is silent for 3 s at the job's end.
- If a block in a stored sum is overturned, the blocks of that sum are run once more. If every disk has lost a value that an extension inherits, the job waits, and `status` says why.
- While a crate fills, `accepted` lags by up to 2% of the time that the job has run, and by a minute at most.
- The job that remakes lost files runs only those shards and their neighbours, and disputes the first job if its outputs differ. A screened job that is sealed after such a loss runs all its shards anew.
- A pool on earlier copies, or restored from an older data folder, lacks the bucket's objects of jobs that were deleted since. Other jobs' inputs may have been moved out of an object that they shared with those. The leader takes them back as soon as it works, and they cannot be read until it has.
