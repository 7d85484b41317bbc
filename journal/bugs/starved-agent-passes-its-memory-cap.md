# An agent that got little processor time passed its cap on memory

**Found by** `TestLargeOutputsKeepToTheMemoryCap`, which failed once on a busy machine.

**How it showed.** Under `--memory 512MiB`, one running shard with an output of 32 MiB had the agent and its child hold 665 MiB. With six busy loops and three agents on four cores, six runs peaked at 515 to 626 MiB, against about 430 on quiet cores.

**Cause.** The memory was garbage. The child grew each output by a quarter at a time, which allocated six times its size. Go gives freed memory back to the system in its spare time, and an agent has the lowest priority. So both processes stayed at their own peaks, which then added up, though they are needed in turn.

**Fix.** An output's buffer doubles, up to its declared size. After outputs of 4 MiB or more, the child gives its free memory back as soon as it has sent them, and the agent does so before its next shard starts. The same six runs then peaked at 324 to 370 MiB.

**Cost.** Two collections, and fresh pages, for each such shard. Those runs, whose shards do nothing but write, took about 13% longer.

**Test.** `TestTheCopiesOfALargeOutputDoNotOutlastTheirShard` and `TestAnOutputThatGrowsInStepsLeavesLittleGarbage`. Each of the three changes fails one of them when it is taken out.
