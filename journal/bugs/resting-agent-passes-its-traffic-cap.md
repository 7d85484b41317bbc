# A resting agent passed its cap on traffic

**Found by** a tester of volunteers' terms, a model. Release 0.6.0 has it too.

**How it showed.** Agents that computed kept files faster than they could send them rested at their cap of 30 MiB, and then went on to send 160 MiB.

**Cause.** The cap took only the slots away, as a pause does.

**Fix.** At the cap, an agent that is asked for a value or for files gives that block back, as it does if it has lost them. The pool asks another voter. In the tester's script, three agents then ended at 30 to 34 MiB.

**Cost.** If every voter of a block has reached its cap, the block runs again. The count is read at intervals, so an agent can pass its cap by what it sends in one.

**Test.** `TestFilesAreSentInAPauseButNotPastTheCapOnTraffic`, in `internal/agent`, failed without the fix.
