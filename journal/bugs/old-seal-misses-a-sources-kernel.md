# An old seal misses a source's kernel

**Found by** a model, in reading what a fix had left. This bug is open.

**How it shows.** In the export of a job that 0.6.0 sealed, the names and debugging data of a source's kernel can be altered unseen. What it computes cannot.

**Cause.** That seal [does not name them](altered-source-kernel-passes.md).

**Why no design removes it.** A seal never changes, and nothing else that is signed has those bytes. A pool could sign them apart in a later export, but a forger would drop that part, and readers must pass an old export without it. Running the job again gives a seal that covers them.

**Test.** `TestKnownBug_old_seal_misses_a_sources_kernel`, in `bundle`, is expected to fail.
