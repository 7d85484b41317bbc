# Voted block outgrows shrunken disks

This bug is open, and no fix has been tried here. It is what [block-outgrows-every-agents-disk](bug-block-outgrows-every-agents-disk.md) left.

**Found by** a developer, a model, in fixing that.

**How it shows.** If every machine with a large disk leaves while a block of kept files has only some of its votes, the job waits until enough come back.

**Cause.** A block's first vote fixes its size in the ledger, and no command takes a block out again.

**A fix to try.** Let an agent keep in booked memory what its disk cannot hold.

**Test.** `TestKnownBug_voted_block_outgrows_shrunken_disks`, in `internal/coordinator`, is expected to fail.
