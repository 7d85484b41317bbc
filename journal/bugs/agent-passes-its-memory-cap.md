# Agent passes its memory cap

This bug is open. Its larger part is fixed.

**Found by** a reviewer, a model, in reading [an earlier record](wazero-stack-too-small.md).

**How it shows.** A deeply recursive kernel can take an agent about 160 MiB past its cap on memory. It was over 500 MiB.

**Cause.** The agent did not book the stacks of wazero's two engines. The interpreter's takes 4 KiB for each frame. The compiler's doubles until it has passed 50 MB.

**Fixed so far.** The interpreter in an agent stops at 2,000 frames. The shard then books 920 MiB, and runs again in a process of its own. So an agent that lends under 1 GiB now gives such a shard back. `TestLongFunctionsRecurseToTheLimitOnEveryEngine` shows that.

**What is left.** The compiler's limit is a constant, and wazero does not say when that stack grows. To book 100 MiB for every shard on wazero would cost ordinary jobs their slots. The memory now goes back to the system after an overflow, but the peak stays.

**What failed.** A limit of 32 MiB on the child's Go heap should give outgrown stacks back sooner. The scenario's agent still peaked at 329 MiB, against 339 without it. A lower limit on depth for a first run was weighed too. But a frame's size on wazero does not follow from the units that the limit counts, so it would stop ordinary kernels and miss the largest frames.

**Test.** `scenarios/known-bug-agent-passes-its-memory-cap.py` is expected to fail.
