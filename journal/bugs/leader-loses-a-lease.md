# The leader lost a lease

**How it showed.** In both of two runs under faults the leader crashed, and a job stood one shard short for minutes.

**Cause.** The dispatcher sent an agent its leases at once, wherever one was drawn or ended. To do so, `nextLease` picked a lease that the agent was owed, noted its place in the list, and first looked for a fresh block.
That look could begin the next recheck in a line. If the recheck's draw fell on the same agent, `fill` was entered again, and sent the lease that had been picked. The outer call then took whatever had come to that place off the list, and sent its own lease a second time.
If the list was empty by then, the leader crashed. The simulators never had many short rechecks while a job was near its end.

**Fix.** A first patch moved one call. But every loop that draws could still reach `fill`, and through it begin or retire any job. So there are now two rules:

- Whatever draws or ends a lease only notes that its agent wants filling. One loop, `fillWanted`, does that at the end of each exported method. Lines of jobs move up only there, and between the steps of those methods.
- One function, `moveTo`, changes a lease's state and its agent's lists together. It looks the lease up itself, and panics if a lease would go back to an earlier state, or be sent twice.

The first rule also closes three paths that were found by reading, and were never seen to fail. A tick could retire a job that it had yet to tend, and so put it back on the agenda.
A visit could shorten the list of answers that it was going through. And a job's retries could lose the tasks that they were counting.

**Cost.** Within one call, a draw now sees earlier draws as owed, and no longer as sent. Tickets also take their random numbers later, so every seed gives another run. Over ten seeds of `tidelab sim stretch field --agents 300 --jobs 2`, the mean stretch went from 2.78 to 2.80 for the cold job, and from 3.91 to 3.81 for the warm one. Both are within chance.
One test had asked that three very noisy machines end a job on one seed, which they now fail. They end it on 41 of 60 seeds before the change, and on 39 after it. So the test now asks for five of ten.

**Tests.** `TestARecheckWhoseTurnComesBetweenTicksLosesNoLease` plays the case step by step. `TestManyRechecksBetweenTicksLoseNoLease` lets the fleet simulator find it, with the books checked. On the code before the first patch, it ends in that crash.
