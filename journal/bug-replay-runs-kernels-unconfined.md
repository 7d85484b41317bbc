# Replay runs kernels unconfined

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](child-processes.md).

**How it shows.** In `run` and `replay` only the engine confines a kernel, even one from a stranger's export.

**Cause.** Only agents run shards in a confined child process.

**A fix to try.** Run all shards in that child.

**Test.** `scenarios/known-bug-replay-runs-kernels-unconfined.py` is expected to fail.
