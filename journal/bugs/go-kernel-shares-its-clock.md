# A kernel in Go shares its clock

This bug is open.

**Found by** a model, in giving [each shard a clock](../shard-clocks.md).

**How it shows.** A kernel in Go that seeds a generator from `time.Now` draws the same numbers in every shard. The commands warn that all shards agree, but the job is sealed. `shard_clocks = true` mends it.

**Cause.** A job gets its own clocks only if its kernel imports the clock and is not in Go. Every program in Go imports it.

**Why it is open.** To give them to all kernels in Go would change the hashes of every such job file, and nearly all of those are sound. A kernel's imports and names do not show where a time goes.

**Test.** `TestKnownBug_go_kernel_shares_its_clock`, in `jobfile`, is expected to fail.
