# A full pool that was restored on new hosts never served

**Found by** a tester of the operator's tools, a model.

**How it showed.** A backup of three full disks was restored on three new ones of the same size. Two coordinators filled theirs, and never got a vote.

**Cause.** [The restore](backup-outgrows-its-disks.md) took values of unfinished jobs until its disk was at the reserve. The others must copy all of that, and have a log and ballast by then.

**Fix** (`backup/restore.go`). It takes such values only while twice the reserve stays free.

**Cost.** Up to 1 GiB more of them are run again. Hosts with smaller disks than the first one's may still not fit.

**Test.** `TestARestoreLeavesTheOthersRoomToCopyIt`, and the tester's script.
