# An agent passed its memory cap

**Found by** a reviewer, a model, in reading [an earlier record](wazero-stack-too-small.md).

**How it showed.** A deeply recursive kernel took an agent over 500 MiB past its cap on memory, and about 160 MiB after a first fix.

**Cause.** The agent did not book the stacks of wazero's two engines. The interpreter's takes 4 KiB for each frame. The compiler's doubles until it has passed 50 MB.

**Fix.** In a child process, both engines stop at about 8 MiB of stack. The shard then books all that its engine can take, which is 200 MiB on the compiler and 920 MiB on the interpreter, and runs again in a process of its own. An agent that lends less gives it back.

The compiler's limit is a constant, and wazero does not say when that stack grows. So each call is handed a stack that is already too long to be doubled, of which only the last 8 MiB are memory. The depth limit allows 6.4 MB of ordinary frames, so only a kernel whose frames wazero inflates runs twice.

**Cost.** It sets three private fields of wazero's, by reflection. A version that renames one fails `TestWazerosStackIsBounded`. A review found that it crashed every run where wazero cannot compile and interprets unasked, as when no memory may be executable. A deep shard there also booked only the compiler's 200 MiB. Now the compiler's deep run leaves the interpreter's stack shallow, so such a shard goes on to the interpreter proper, and books for that.

**What failed.** A limit of 32 MiB on the child's Go heap should give outgrown stacks back sooner. The scenario's agent still peaked at 329 MiB, against 339 without it. A lower limit on depth for a first run was weighed too. But a frame's size on wazero does not follow from the units that the limit counts, so it would stop ordinary kernels and miss the largest frames.

**Tests.** `TestWazerosStackIsBounded`, `TestADeepShardBooksTheInterpretersStackWhereWazeroCannotCompile`, `TestLongFunctionsRecurseToTheLimitOnEveryEngine`, and `scenarios/agent-passes-its-memory-cap.py`, whose agent has a cap of 128 MiB and now grows from 40 to 164 MiB.
