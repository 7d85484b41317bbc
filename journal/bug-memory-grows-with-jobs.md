# A coordinator's memory grows with its jobs

[An hour's soak](closing-runs.md#an-hour) found this. It is still open, and no fix was built.

**Deleted jobs.** Each keeps 1,061 bytes of live heap, measured over 3,000 of them, which the collector's goal doubles. The record cannot go: a retry must find its key, and `check-seal` its hash and dispute, years later.
It could live in the store alone. But the rules for twins, sources and digests go through all jobs in memory, so each needs an index in the store and a new version of the rules.

**Extensions that wait.** An extension gets its base's pages when it is submitted, and they are folded at once. To put that off, the ledger's totals, the sealer and the dispatcher must all count pages that are not made as settled. Only the limit of 1,000 open jobs for each analyst bounds it.

`TestKnownBug_memory_grows_with_jobs` shows both.
