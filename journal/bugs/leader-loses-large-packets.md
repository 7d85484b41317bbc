# A leader whose entries were lost kept its place

**Found** by the tester that checked clients' histories.

**How it showed.** Large packets from the leader were dropped. Its heartbeats arrived, so it stayed, and nothing was committed.

**Cause.** Nothing counted the time for which entries stayed uncommitted.

**Fix.** It steps down if the commit index stands for 10 s while a majority of the others say that they have nothing left to write. It then stays out of the election for 3 s. Without that condition, full or slow disks would unseat a leader that `doctor` still needs.

**Cost.** The limit doubles each time, so a link on which one entry takes over 10 s costs a few elections.

**Test.** `TestALeaderWhoseEntriesAreLostStepsDown`, in `internal/replica`.
