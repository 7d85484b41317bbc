# The leader ran out of descriptors

A tester, a model, met this in an overloaded `tidelab bench day`. One cause was [leader-keeps-abandoned-requests](leader-keeps-abandoned-requests.md), which is fixed.

**How it showed.** After that fix, `tidelab bench day --agents 40000 --faster 1.5 --analysts 400 --stored 0 --shards 1000000` ran once, alone on 32 cores, with a limit of 20,000 descriptors for each process.

| Seconds | The day | The leader's descriptors | Its memory | Votes a second | Median wait for a vote's confirmation |
|---|---|---|---|---|---|
| 205 | Morning | 1,975 | 2.1 GiB | 2,160 | 48 s |
| 328 | After the first leader was killed | 1,996 | 2.2 GiB | 1,150 | 96 s |
| 493 | Night | 18,570, and at the peak all 20,000 | 3.6 GiB | 117 | 96 s |

No server or fleet process ended by itself. At 544 s the benchmark's own process, which plays all the analysts, failed with "too many open files".

**Causes.** Nobody looked at that run's descriptors. Three causes were found later, in smaller pools.

- Submissions waited in one mutex while its holder waited for the ledger's lock, and could not leave it when their callers did.
- A tunnel kept its sockets, at the leader and at the gateway, until its request had ended. That took it past the gateway's limit.
- Nothing bounded the calls to keepers across jobs, so slow followers made the leader open thousands of connections.

**Fix.** That mutex is no longer held over a read of the ledger. A tunnel closes as soon as its client hangs up. Requests and chores have [stated bounds](../overload.md). The day above [was run again](../where-the-time-goes.md#the-overloaded-day), but ended before its night.

**Tests.** `TestAFloodIsRefusedInTimeAndHoldsUpNobodyElse` in `internal/api`, and `TestSlowKeepersAreGivenOnlySoManyChoresOfAllJobsAndEveryJobGetsItsTurn` in `internal/coordinator`.
