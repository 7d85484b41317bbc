# The test of shares passes by its seeds

This weakness of the tests is open. A reviewer, a model, found it in reading their history.

**How it shows.** `TestAnalystsGetEqualShares` allows small jobs 10 shard times over six runs, and twelve seeds of one fleet gave 10.3.

**A fix to try.** Judge it over many seeds. It may then need speed work.
