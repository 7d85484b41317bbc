# Slow readers block large outputs

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-slow-exports-block-everyone.md).

**How it shows.** Slow downloads of large outputs make other analysts' reads of over 16 MiB wait.

**Cause.** A read keeps its share of the leader's memory until its download ends.

**A fix to try.** Spool a slow reader's outputs to disk.

**Test.** `TestKnownBug_slow_readers_block_large_outputs`, in `internal/api`, is expected to fail.
