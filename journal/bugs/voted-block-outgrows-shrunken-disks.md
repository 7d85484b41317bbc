# Voted block outgrows shrunken disks

Part of this bug is open. It is what [block-outgrows-every-agents-disk](block-outgrows-every-agents-disk.md) left.

**Found by** a developer, a model, in fixing that.

**How it shows.** If every machine with a large disk leaves while a block of kept files has only some of its votes, the job waits until enough come back.

**Cause.** A block's first vote fixes its size in the ledger, and no command takes a block out again.

**Fixed so far.** An agent still gives the first such block back, so that the pool can cut it. After that it runs the job's blocks that may not fit one at a time, and keeps their files in memory, within its cap.

On real programs, three machines of 1 MiB took over a job of 4,500 files of 264 KiB, whose first blocks had two shards and a vote. Each gave one block back, and the job was sealed in about 11 minutes. Without the fix it had 208 shards after five minutes, and over 500 leases had gone back.

**Cost.** Such a block uses one core, and its work does not outlast a restart.

**What stays.** The files may take half of the memory that a shard leaves. So a machine that lends under 256 MiB more than that, or has an earlier release, can still give the block back. Cutting it in the ledger was not tried.

**Tests.** `TestABlockThatThePoolCannotCutKeepsItsFilesInMemory`, in `internal/agent`. `TestKnownBug_voted_block_outgrows_shrunken_disks`, in `internal/coordinator`, fails on what stays.
