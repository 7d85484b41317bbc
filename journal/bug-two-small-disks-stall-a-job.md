# Two small disks stall a job

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it showed.** Three machines lend 5 GiB and two lend 2 MiB, for files of 256 KiB. Once a large one stops, the job stands, and gives no reason.

**Cause.** The tester's script stalled only now and then. It passed eight times of eight before the fix, so its own cause is not proved. Reading found two ways to such a stall, and a test shows each.

1. A job that is short of room has its files fetched only in order. An agent starts no block while held files take a quarter of its disk. So later files could keep a small machine from running the first shard, for good.
2. [A block with a vote](bug-voted-block-outgrows-shrunken-disks.md) could be too large for the machines that were left.

**Fix.** The leader has a small machine drop such later files after 3 s, as it already did for a job that waits.

**Cost.** Each dropped block takes one more run.

**Test.** `TestASlowedJobsLaterFilesLeaveSmallDisksToItsFirstShards`, in `internal/coordinator`, takes the script's place.
