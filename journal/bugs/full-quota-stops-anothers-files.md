# Full quota stops another's files

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A job that waits for quota can fill the agents' disks, and so stop other analysts' jobs that keep files.

**Cause.** The leader leaves a waiting job's files with their agents for as long as it waits (`findRoomFor` in `internal/coordinator/room.go`). An agent whose files take over a quarter of its cap starts no block of any job that keeps files (`hasRoomForCargo` in `internal/agent/cargo.go`). It neither gives those leases back nor offers less disk, so the pool goes on counting on it.

**Fix.** The cargoes of jobs that wait or are paused may have an eighth of an agent's disk, at their largest possible size. The leader has the agent drop the others, so old agents are mended too.

**Cost.** Each such block keeps its votes, and is run once more when its job goes on.

**Test.** `TestAJobThatWaitsForQuotaLeavesSmallDisksToOthers`.
