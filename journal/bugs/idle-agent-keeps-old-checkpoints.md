# An idle agent kept checkpoints past their five days

**Found by** a tester, a model, who deleted a group's job while its agent was off, and then read the code.

**How it showed.** The pool did not tell a returning agent that a job had ended, so its checkpoint stays until it is five days old. But its age was looked at only at a start, a change of terms, or the loading of a kernel. A machine with no more work kept the shard's memory for good.

**Fix.** While there are any checkpoints, a timer looks each hour.

**Cost.** None.

**Test.** `TestAnIdleAgentDeletesAnOldCheckpoint`.
