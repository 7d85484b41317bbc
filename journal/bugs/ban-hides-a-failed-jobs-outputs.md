# A ban hides a failed job's outputs

This bug is open. Release 0.6.0 has it too.

**Found by** a tester, a model.

**How it shows.** A `screening` job fails at a shard, and keeps 200 shards. One of its voters is then banned or caught. `status` still says 200, but `outputs` covers only 10 to 34 of them, as its `provisional_shards` says. Nothing is lost: `stop` runs the others again, and ends with all 200.

**Cause.** The ban voids the only vote of some blocks, and a failed job gets no more runs. [Its kept shards count those blocks](ban-shrinks-a-failed-jobs-kept-shards.md), but `mayBeShown`, in `ledger/merging.go`, does not.

**What would not do.** To show them takes one more condition, but the outputs would then rest for good on the word of the banned machine alone. Fewer shards are better than wrong ones. A fix must have the pool run those blocks again, though the job has ended. That has not been tried.

**Test.** `TestKnownBug_ban_hides_a_failed_jobs_outputs`, in `internal/pool`, is expected to fail.
