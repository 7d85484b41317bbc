# The second engine's sample can fall short

This bug is open. It is what the fixes for [busy pools](bug-busy-pool-checks-nothing.md) and [caught checkers](bug-caught-checker-reopens-nothing.md) leave.

**How it shows.** A block of the sample still counts as confirmed after the machine that ran it is caught or banned. And a pool that is never idle, and runs mostly small jobs, never comes to some of their samples.

**Cause.** Only third votes name their checker. The sample of a job of 1,000 shards costs more than the job, and has a tenth of the fleet.

**Not tried.** A block could name one checker of each kind. Jobs of one kernel could share a sample.

**Test.** `TestKnownBug_sample_can_fall_short`, in `internal/pool`, shows the first.
