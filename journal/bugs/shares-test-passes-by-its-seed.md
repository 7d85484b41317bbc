# The test of shares passes by its seeds

This weakness of the tests is open. A reviewer, a model, found it in reading their history.

**How it shows.** `TestAnalystsGetEqualShares` allows small jobs 10 shard times over six runs, and twelve seeds of one fleet gave 10.3.

**Why it is open.** Twelve seeds now give 8.5 to 10.2, with a mean of 9.5, and two are over 10. Only work on speed could bring each under it.

**Test.** `TestKnownBug_shares_test_passes_by_its_seed`, in `fleetsim`, holds each seed to 10 and is expected to fail.
