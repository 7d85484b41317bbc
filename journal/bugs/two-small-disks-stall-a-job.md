# Two small disks stall a job

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it showed.** Three machines lend 5 GiB and two lend 2 MiB, for files of 256 KiB. Once a large one stops, the job stands, and gives no reason.

**Cause.** An agent starts no block while held files take a quarter of its disk, and the leader left files there in two ways.

1. Files wait for their crate for a fiftieth of the job's time so far, up to a minute. Where each block needed a small machine, the job got slower without end. Three machines of 1 MiB had not run 375 shards after 200 s, and with the fix they do so in under a minute.
2. A job that is short of room has its files fetched only in order. So later files could keep a small machine from running the first shard, for good.

The tester's script stalled only now and then. It passed eight times of eight before the fix, so which of these it met is not known.

**Fix.** A crate does not wait once a machine's files take an eighth of its disk. In a job that is short of room, such a machine drops later files after 3 s.

**Cost.** Small disks make small crates, and each dropped block takes one more run.

**Tests.** `TestACrateDoesNotWaitForMachinesWhoseDisksItFills` and `TestASlowedJobsLaterFilesLeaveSmallDisksToItsFirstShards`, in `internal/coordinator`, take the script's place.
