# The test of shares passed by its seeds

A reviewer, a model, found this weakness of the tests in reading their history.

**How it showed.** `TestAnalystsGetEqualShares` allows small jobs 10 shard times over six runs. Twelve seeds of one fleet gave 8.5 to 10.2, and two were over 10.

**How it ended.** All of 24 seeds are at most 10 since [urgency goes by the work that is left](../surge-in-the-simulator.md). Every seed's draws changed at the same time, and the two causes were not told apart. The margin is still thin. After further changes to the draws, 48 seeds gave 7.4 to 10.2, and one was over 10.

**Test.** `TestSmallJobsOnABusyPoolAreQuickOnEverySeed`, in `fleetsim`, holds each seed to 10. It takes about two minutes of one core.
