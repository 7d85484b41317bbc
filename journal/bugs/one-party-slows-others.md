# One costly kernel held up sound ones for five minutes

**Found by** earlier work, on [child processes](../child-processes.md) and [the gateway](../wire-and-gateway.md).

**How it showed.** A kernel that outgrows the quick lane waits for the slow one, which holds one task. Each kernel that never finishes compiling kept it for its whole limit. I showed that in a test with real child processes, and not on a pool.

The other half was a gateway's lane for slow senders of large frames. That lane went in 2f805f0, before 0.4.0: no frame has over 256 KiB, and an attached agent's frame waits for no shared memory.

**Cause.** The slow lane went by order of arrival, and nothing could take it back.

**Fix.** The task that has cost least so far goes first. The one in the lane is killed, and waits again, once it has used four times as much as a waiting one. A newcomer counts as 8 s. So a kernel that needs up to 32 s of processor time waits about that long for each costly one, and a larger one a few times its own cost. Jobs with one kernel take no turns.

Two slow tasks at once would need twice the memory, and a suspended child keeps its own.

**Cost.** Two large sound kernels that meet may each be compiled more than once. One that needs over 32 s waits for as long as other large kernels keep arriving.

**Test.** `TestALargeKernelDoesNotWaitOutCostlyOnes` and `TestJobsWithOneKernelTakeNoTurnsInTheSlowLane`.
